# Keeping hot pages and hot readers apart from heavy ones

A long scan must not evict the hot pages, and a slow read must not hold up other connections. Neither had been measured.
`bench neighbours` (b5b9a65) showed that both failed. Its runs below are at 2,000 MB on a shared machine, with one driver.

## Scans

A `RANGE` with a `LIMIT` over 256 already left the cache alone. But applications page with small limits, and one pass
with `LIMIT 100` evicted everything: 20,001 hot keys then took 21,689 page reads.

| Option | Why not |
|---|---|
| Never cache a range's leaves | A hot short range would be read and hashed every time. |
| Promote a page on its second hit, as S3-FIFO does | Paging hits each leaf several times in a row. |
| A probation queue for all pages, as in 2Q | It could drop leaves that were loaded for the writer before it uses them. |
| **Remember refused leaves, and admit one that returns later (707fcaa)** | Chosen. The others were ruled out on paper. |

"Later" means after about 256 other refusals, or 512 offers of the same leaf. The table costs 2 bytes for each page of
the cache. The same pass now costs 519, 0 and 0 page reads in three runs. I first blamed interior pages for the 519, but
it matches one step of the background scrub, which the count includes. A refused page is
also read into a frame that is still in the processor's cache, and evicts nothing.

My first table let a new refusal overwrite any old one. Two hot pages that shared a slot then kept each other out for
good, which the test of a new hot set caught. A recent refusal now stays.

## Pipelines

One request on an event loop was bounded, but a turn took up to 512 of them. A pipeline of 100-key `READ`s held its loop
for tens of milliseconds. A turn now ends after 64 lookups. It counts work and not time, so a test can check it.

| Hot reads' p99 beside 16 clients that | 47305ea | 399f863 |
|---|---:|---:|
| (alone) | 0.48 ms | 0.31 ms |
| scan | 3.8 ms | 1.8 ms |
| pipeline wide reads | **45.7 ms** | 1.8 ms |
| read a 16 MiB value | 2.3 ms | 1.5 ms |
| read 100 keys from a cold file | 1.8 ms | 0.8 ms |

The cold readers finished 6,644 requests against 2,704, since a `READ` now asks for its next 64 leaves ahead (f674075).
The file warms during that trial, so not all of those went to the device.
