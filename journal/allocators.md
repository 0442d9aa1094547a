# A packaged allocator, or our own plumbing

## The problem

Four pieces of memory plumbing had each been added for one symptom: slabs for pages, three `mallopt` settings, `malloc_trim`, and
an `operator new` that asks for huge pages. Together they are about 350 lines that most programs leave to a library.
[The earlier trials](memory-over-hours.md) put other allocators under the slabs, never in their place, and predate compressed pages.
Would Debian's jemalloc 5.3 or mimalloc 2.0.9 make any of them needless?

## Options

23bcbca lets each piece be left out, and the allocators were preloaded. jemalloc had its background thread. The program was a89ca45 with
those switches, on a virtual machine with 8 AMD EPYC cores, huge pages on request, and its files in memory.

`commits --threads 4 --size-mb 500 --seconds 5` and `catch-up --size-mb 500 --hold 3`, three alternate runs each. Memory is the median of the peaks, with
a cache of 537 MB, and processor time is the median for the whole run.

| | Thousands of commits/s | Catch-up: primary's MB | Its processor s | Follower's MB |
|---|---|---:|---:|---:|
| **As it is** | 147, 148, 145 | **617** | 38 | **305** |
| Without `mallopt` and `malloc_trim` | 145, 148, 139 | 662 | 35 | 308 |
| Without the slabs | 114, 106, 105 | 946 | 46 | 260 to 409 |
| jemalloc alone | 128, 164, 127 | 946 | 42 | 400 |
| jemalloc alone, with `thp:always` | 118, 126, 120 | 1,048 | 38 | 481 |
| mimalloc alone | 126, 130, 138 | 960 | 39 | 409 |
| Slabs, and jemalloc for the rest | 147, 161, 145 | 691 | 35 | 317 |
| Slabs, and mimalloc for the rest | 147, 150, 161 | 713 | 36 | 331 |

`field --size-mb 1000 --follow 0.5 --seconds 30 --hold 10 --restart-gap 0`, one run each. The follower's cap is 174 MB, the system's cache included.

| | Follower's peak MB | Its processor s | Primary's peak MB | Its processor s | Back in step, s |
|---|---:|---:|---:|---:|---:|
| **As it is** | **102** | 123 | **175** | 316 | 5.6 |
| Without `mallopt` and `malloc_trim` | 112 | 123 | 268 | 310 | 6.5 |
| Without the slabs | 116 | 138 | 295 | 387 | 11.2 |
| jemalloc alone | 127 | 126 | 353 | 335 | 6.7 |
| mimalloc alone | 136 | 134 | 302 | 341 | 9.0 |
| Slabs and jemalloc | 112 | 121 | 218 | 291 | 6.3 |
| Slabs and mimalloc | 122 | 136 | 256 | 325 | 12.2 |

A `PUT` of 16 MiB, as the median of `requests --size-mb 50`, in two runs each:

| As it is | Without the huge pages | Without `mallopt` and `malloc_trim` | Slabs and jemalloc | Slabs and mimalloc |
|---|---|---|---|---|
| 43 and 50 ms | 82 and 83 | 84 and 52 | 91 and 89 | 90 and 87 |

One more run as it is, at 100 MB and just after the machine started, took 88 ms. Reads of 16 MiB, and values of 1 MiB, did not tell the options apart.

## Decision

Nothing was deleted, since every piece gains something by itself that neither library gave back.

- **The slabs** give 14% more commits than either library, by the medians, and a third less memory. The likely reason, not traced: a page and its header are
  4,160 bytes, which both libraries round up to 5,120. Pages are also made on one thread and freed on another.
- **`mallopt` and `malloc_trim`** take 93 MB off the primary's peak in the field case, and 10 off the follower's.
- **`operator new`** nearly halves the time of the largest commits.

Slabs with jemalloc was the real rival. It would remove about 45 lines and 8% of the primary's processor time, and none of the follower's. But it holds
4 to 25% more memory, which a capped follower takes from its disk cache, and doubles the largest commits. It would also add a dependency that
hung under libfaketime in the earlier trial.

## Wrong guesses

- **jemalloc with huge pages would match the slabs.** It was no faster than without them, and the largest of all.
- **The tuning would matter only over hours.** It showed within three minutes.

No option ran for longer than that here, and the two libraries were not tuned further.
