# `dispatch` and `counters` with a primary that keeps up

## The question

[Earlier](other-returns-at-size.md), neither got in step at 20 GB, but the primary was starved. What stands in the way once it is not? The target is 1.3 times the link's time.

The primary had four cores and the follower two, each to itself. The driver and the link ran elsewhere, on a busy machine. With its usual cache, the primary of `dispatch` still fell 12 s behind with its commits.
So for `dispatch` and `counters` it got five times that cache. It then took all 15,000 commits a second, though those of `dispatch` had a p99 of 0.9 s.

    tidemark bench real-size --workload dispatch --size-mb 20000 --parts return --warm 10 --lead-in 20 --hold 10 \
      --primary-option=--cache-mb=8000 --roomy-primary --spare-mb 384 --give-up 180

Each row is one run, from just before c9e30366 but with its change, and so without the paced reads of d2d5f37c. The three that came to their end had no wrong answer, of about 130,000 each.

| | In step, s | Limits: link, cores, disk | Over the link's time | Read p99, ms | The follower beyond its cache, MiB |
|---|---:|---:|---:|---:|---:|
| `manifests` | 55.5 | 45, 33, 15 | **1.24** | 7.8 | 55 |
| `dispatch` | Killed after 123, when 6 s behind | 48 | **Missed** | | Over 128 |
| The same, with 384 MiB to spare | Not after 180 | 48 for the body | **Missed** | 9.5 | 227 |
| `counters` | Killed after 202 | 106 | **Missed:** 1.6 for the body alone | | Over 128 |
| `counters` at 10 GB, with 320 MiB to spare | 90.4 | 53, 77, 34 | **1.70** | 18.4 | 133 |

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Reads/s, MB/s | Writes, MB/s | Computing, disk, waiting, % | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|
| `manifests`: body received | 48.7 | 45.5 | 1.29 | 648, 31 | 38 | 76, 3, 21 | 3.08 |
| In step | 55.5 | 44.2 | 0.68 | 219, 2 | 25 | 48, 4, 48 | 2.34 |
| `dispatch`: body received | 63.9 | 37.1 | 1.04 | 636, 25 | 23 | 67, 3, 30 | 3.58 |
| Given up | 180.3 | 33.8 | 1.05 | 684, 10 | 25 | 77, 6, 18 | 3.46 |
| `counters` at 10 GB: body received | 57.0 | 46.1 | 1.77 | 710, 46 | 42 | 96, 2, 2 | 2.65 |
| Body applied | 76.9 | 15.8 | 1.78 | 1,074, 57 | 38 | 96, 2, 2 | 1.53 |
| In step | 90.4 | 8.2 | 1.45 | 747, 43 | 27 | 91, 9, 0 | 1.62 |

## What stands in the way

**`counters`: the follower's two cores.** At 10 GB they need 1.43 times the link's time, however the work is arranged. At 20 GB the body arrived in 111 s, and took 60 more to apply.
Each leaf changes by a few bytes, and is unpacked, hashed and packed again. **zstd took 52% of the follower's samples** during the body, and the kernel 16%. Only storing those leaves as patches, or packing them less well, could save that much.

**`dispatch`: the link.** The body has 286 MB, and the two blind deltas that followed it 115 more. Those alone need 67 s, which is **1.40** times the body's time. The follower was then a few seconds behind, after 88 s.
From there blind steps came at the link's full speed, but with pauses of some seconds in which nothing came. Its lag went from 6 s to 16 in 25 s, and it needed a delta again. The pauses are not traced.
The [model](a-tight-link.md) reckons those steps to four fifths of the link, so a pause takes four times as long to make up. The body itself came at four fifths of the link's speed, from a primary whose cores were nine tenths busy.

## The follower's memory

Both workloads outgrew the benchmark's 128 MiB, and the kernel killed the follower. Both stay within the limit of 512 at this size. **Neither cause is fixed,** and the manual now asks for 256.

| | Cause |
|---|---|
| `dispatch` | Unsaved pages and those of a running checkpoint took 354 MiB of slabs, where pages have a share of about 230. Up to 64 MiB of that are excused by design. |
| `counters` | Its records are mostly small patches, so their index took about 14% of the rings, where 6% are set aside. **That grows with the cache:** it reckons to 400 MiB for one of 8 GB, of which 310 are kept free. |

## Rarer trials of ordinary steps stay out

`021d2363..c7d29beb` keeps a follower blind for five minutes after a trial of an ordinary step that took 2 s. It might remove the pauses above. It was not run here, and is not taken:

- It cannot bring `dispatch` within the target, which the deltas' bytes already miss. In its own model the follower still did not stay in step.
- A cold trial of `freight` at 200 GB may well take 2 s. That follower would then take five times the bytes, and be as cold at its next trial. Only a run at that size could rule this out.

## The set-up

Nothing was changed. At 55 GB on six cores it took 519 s, of which the load had 267 and the fold 95, and 80 passed in real time. The load is still bound by [one stage of the primary](real-size-benchmark.md#the-set-ups-time).
