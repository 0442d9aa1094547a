# The long body, at both ends

## The problem

A follower with two cores used 1.35 of them on a body, and fell behind its link. At 120 GB the primary's commits waited 1.1 s at p99 meanwhile.

One profile of `bench field --size-mb 2000 --age 0.25 --follow 0.1` at 0c9de062, over the first 6 s of a return of 7.0. The disks were in memory, and both
nodes and the driver shared four cores of a busy machine. The follower used about one.

| Of the follower's samples | % |
|---|---:|
| zstd | 32 |
| The kernel | 17 |
| Unpacking chunks | 10 |
| The record cache, without its copying and locks | 7 |
| libcrypto: mostly held leaves, hashed one by one | 6 |
| Decoding instructions, in several passes | 3 |
| Hashing new pages, side by side | 1 |
| Building re-bounded leaves cell by cell | about 2 |

**A wrong guess:** re-bounded leaves are half of a shift's, so I meant to give them a quick path. The last row says that it would gain almost nothing, and it was not built.

## Method

A field run at 12 GB did not end in 700 s when four shared a machine, so **the field case itself has no figures here.** These are from one kept pair of `freight` at
3,000 MB, on loop devices with the field's caps on memory. The follower had aged by a quarter of a shift, started cold on two cores, and lacked 0.4 of a shift: 13.5 MB. The
machine's load average was 25 to 100 on 32 cores, and one build's processor time varied by a third. Trust the counts. The variants were switches, which were not kept.

## The follower

**A scout** (8403ee84) walks the bounds of the chunks that wait, and asks for their parents, patches and records in sorted batches. An earlier try (af2084eb, on the branch `long-body`)
looked one chunk ahead, and walked each twice. It was not timed: a chunk is some 17 ms of link, and a limited disk stalls for 100.

**Saves are 16 times rarer while chunks wait.** One came every 8 MiB of raw chunks, which is 0.14 s at the link's speed, and its note lists every segment. A crash costs about 2 s more of staging.

| The body already spooled, on a fast link | 3,000 operations a second: s | 1,500: s | Reads | Writes |
|---|---|---|---:|---:|
| Before, ef511dda | 6.05, 4.90, 5.27 | 5.43, 5.28 | 5,600 to 6,300 | 480 to 490 |
| Rarer saves alone | 4.82, 4.13 | 4.88, 5.20 | 5,900 to 6,050 | 360 |
| The scout alone | 4.04, 3.98 | | 5,090 | 480 to 495 |
| Both, 6,144 pages ahead | 4.41, 4.68, 3.75 | 4.38, 5.18 | 4,800 to 5,200 | 360 to 370 |
| Both, 1,536 ahead | | 4.11, 4.17 | 5,050 to 5,100 | 365 |
| Both, 16,384 ahead | | 4.76, 5.45 | 4,900 to 5,050 | 360 |

So the scout saves a sixth of the reads, and the saves a quarter of the writes. I expected a deep look ahead to join many more reads, and it did not. It stayed at 3,072 pages.

**Against 0.3.0 there is no gain at this size.** In turn, with the final build, both fed by the same primary:

| | Seconds | Processor, s | Reads | MB written |
|---|---|---|---|---:|
| bd0e122 | 3.53, 3.27, 3.24 | 5.9, 5.5, 5.5 | 5,700, 5,300, 5,100 | 99 |
| d5bc479b | 3.85, 3.65, 3.19 | 5.7, 6.0, 5.3 | 5,000, 5,200, 5,400 | 111 |

The later build also writes the body to its inbox, and warms up differently after its start. I did not separate those. The link would need 2.3 s.

**The processor's time per page did not fall.** It is flat: compressing 20%, the kernel 15%, unpacking 11%, the record cache about 10%, expanding 7%, hashing held leaves under 6%, and
decoding instructions three times 3%. Leaving out those hashes is in af2084eb. It was not timed, and not taken, since it needs a second try of each chunk that fails.

## The primary

With room for its spool, an encoder ran flat out whatever its link could carry, and asked the disk for up to 2,560 leaves at once.

| Change | What it does |
|---|---|
| Patient reads (f49d771c) | The encoder's reads keep to the pace that staging has, and only 16 are under way. |
| Gentle encoding (d5bc479b) | From 64 chunks ahead of its readers a body takes one core, and if the data outgrows the cache gains only a chunk a tick. |

A probe made 100 commits a second to cold leaves, while a snapshot went out at 50 Mbit/s. The primary's disk read at most 1,500 times and 24 MB a second. The calm p99 was 5 to 17 ms.

| Two runs each, ms | p90 | p99 |
|---|---:|---:|
| Neither | 34, 19 | 202, 120 |
| Patient reads alone | 5.8, 6.4 | 17, 48 |
| Gentle encoding alone | 14, 8.9 | 79, 60 |
| **Both** | **5.5, 6.7** | **18, 94** |

**Twice the usual p99 is missed** on such a disk: the pace is learnt from commits that have waited. At 30 MB a second the order was less clear: 108, 55 and 24 with neither, 157 with patient reads alone,
33 and 51 with gentle encoding alone, and 26 and 23 with both. A delta that was encoded in under 3 s gained nothing, at 52 to 75 ms in every variant. One core for running ahead,
without the tick, gave 89, since one core still fills that disk.

The price is that a target is held for nearly as long as its link takes. That was not measured, and neither change has run at a large size.

## What limits it at 120 GB

One run at 8b08ce7c, which has the scout and neither change to the primary, was in step after 305 s. 0.2.0 took 431, and the link needs 170. The commits' p99 was 18 to 35 ms against a calm 8.

| Seconds | What | Limited by |
|---:|---|---|
| 197 | The body's 1,032 MB arrive, at 4.2 MB/s for the first 90 s | The encoder, on four cores. The follower's disk was at its 125 MB/s. |
| 30 | The rest is staged, and the link is idle | The follower |
| 77 | 330 MB of blind steps | The link |

## Left

- Sending the tail's steps while the body's rest is staged would save about 25 s there. They would have to wait in a file, as the body does.
- Windows read about four times the bytes that the booking index needs. Joining only the wanted records, in batches of 12,000, is modelled in [the-field-return.md](the-field-return.md#an-aged-file), and needs them kept outside the system's cache.
- One thread walks the tree for the encoder, and waits for each batch of leaves.
- The first second of a return is mostly the redial, three round trips and TCP's start, by their arithmetic.
- With the field's caps at 1,000 MB, before blind steps, the body was 6 s of `dispatch`'s 70, 9 of `counters`' 74, and 47 of `uniform`'s 97, each near the link's speed. The rest was the tail, on the follower's disk, and the
  primary could not keep up its own commits. `documents` took 17 s, where its log needs 87. [Later runs](scattered-changes.md) have the first three.
