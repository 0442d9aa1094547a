# Where the time goes at 200 GB, in 0.6.0

One run of fd5ec60a on ten cores. **The release differs from it in one number:** a blind delta is sent from 8 s behind, as in the run before, and [not from 4 s](bugs/slow_follower_grinds_through_old_steps.md) as here.
That can change the restarts and the last seconds of a return. Its other changes are in the benchmark and in a standby's status. It checked 524,508 answers, and none was wrong.
It took every [short cut](../docs/internals/benchmark.md#at-the-real-size). A whole `make test` ran beside most of its set-up, and other tests kept most of the other 22 cores busy afterwards.

    tidemark bench real-size --size-mb 200000

| | [0.5.0](0.5.0-at-200-gb.md) | [The run before](page-lists-at-200-gb.md) | This run | Target | Limits: link, cores, disk | Read p99, ms | Commit p99, ms |
|---|---:|---:|---:|---:|---:|---:|---:|
| Six hours away, s | 379 | 266.9 | 266.8 | 270 | 230, 186, 78 | 7.6 | 12.0, from 6.2 |
| Five minutes off, s | 128 | | 29.7 | 30 | 20, 20, 16 | 11.0 | 7.3 |
| Kill: serves, in step, s | 8, 20 | 0.6, 5.5 | 0.8, 8.0 | 5, 10 | 0.6, 3.0, 6.0 | 18.4 | 2.5 |
| Power loss: the same | 8, 20 | 0.7, 7.9 | 1.1, **12.0** | 5, 10 | 0.8, 4.8, 6.9 | 8.4 | 2.7 |
| Following for 900 s, cores | 1.13 | 0.69 | **0.66** | 0.6 | | 5.9 | 2.6 |
| MiB beyond the cache: primary, follower | | 939 | -140, -259 | 512 | | | |
| Set-up, minutes | | 25.2 | **25.5** | 20 | | | |

The link's limit counts only the largest body, 1,375 of 1,515 MB. The return took **1.16** times that, against a target of 1.15, and 1.05 times the link's time for all its bytes.

| Phase | Ends, s | Link, Mbit/s | Follower's cores, others on them | Reads/s, MB/s | Writes/s, MB/s | Computing, disk, waiting, % | The busiest thread's | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Six hours away: first bytes | 2.7 | 0.1 | 0.06, 0.25 | 239, 5.1 | 2, 0.0 | 12, 0, 88 | cold reads 6, 0, 94 | 3.22 |
| Six hours away: body received | 242.2 | 45.9 | 1.44, 0.07 | 475, 23.0 | 119, 37.9 | 89, 1, 10 | apply 83, 1, 16 | 3.66 |
| Six hours away: body applied | 247.3 | 47.4 | 1.49, 0.00 | 1639, 40.1 | 20, 6.6 | 88, 5, 7 | apply 76, 12, 12 | 3.50 |
| Six hours away: in step | 266.8 | 44.2 | 0.97, 0.07 | 170, 1.2 | 109, 31.4 | 67, 1, 32 | apply 51, 1, 47 | 3.04 |
| Following | 900.6 | 2.1 | 0.66, 0.15 | 2220, 15.1 | 85, 8.0 | 57, 5, 38 | apply 45, 5, 50 | 2.41 |
| Five minutes off: serves | 1.0 | 0.1 | 0.59, 0.08 | 893, 119.7 | 31, 0.6 | 58, 37, 5 | tidemark 42, 21, 37 | 2.58 |
| Five minutes off: body received | 22.4 | 44.8 | 1.38, 0.03 | 1728, 56.3 | 99, 27.5 | 85, 7, 7 | apply 67, 9, 24 | 3.12 |
| Five minutes off: body applied | 27.5 | 28.9 | 1.21, 0.01 | 1618, 44.2 | 92, 24.2 | 78, 10, 13 | apply 62, 15, 22 | 2.74 |
| Five minutes off: in step | 29.7 | 6.1 | 1.35, 0.04 | 240, 2.6 | 69, 21.7 | 95, 5, 0 | apply 95, 5, 0 | 2.31 |
| Kill: serves | 0.7 | 1.0 | 0.41, 0.06 | 133, 44.9 | 44, 0.8 | 57, 7, 36 | tidemark 43, 7, 50 | 2.12 |
| Kill: missed steps applied | 5.1 | 6.1 | 0.57, 0.01 | 2590, 111.6 | 8, 1.0 | 51, 22, 27 | apply 44, 24, 31 | 2.37 |
| Kill: in step | 8.0 | 15.2 | 1.15, 0.00 | 2275, 51.0 | 42, 6.0 | 89, 5, 5 | apply 77, 9, 14 | 2.41 |
| Power loss: serves | 1.1 | 0.1 | 0.45, 0.02 | 153, 86.4 | 28, 0.5 | 45, 25, 30 | tidemark 40, 25, 35 | 2.46 |
| Power loss: body received | 2.4 | 31.0 | 0.17, 0.06 | 912, 8.9 | 8, 0.1 | 19, 4, 77 | cold reads 12, 4, 85 | 2.77 |
| Power loss: body applied | 9.0 | 10.1 | 0.83, 0.02 | 2331, 108.8 | 7, 3.2 | 62, 16, 22 | apply 50, 20, 29 | 2.37 |
| Power loss: in step | 12.0 | 8.6 | 1.12, 0.03 | 661, 14.1 | 39, 8.6 | 98, 2, 0 | apply 98, 2, 0 | 2.24 |

## What stands in the way

| Miss | Measurement |
|---|---|
| The long return, by 1% of its link's time | The link carried 44 to 47 Mbit/s from the first bytes to the end. The 20 s after the body bring the 140 MB that were committed meanwhile. Only fewer bytes can shorten it. |
| A power loss, by 2 s | It read 867 MB, which is 6.9 s of its disk, at 109 MB/s while it applied. Then 3 s of one thread caught up with the commits since. The run before read at 112 MB/s for 3.8 s in place of 6.6, so most of the difference is more to read. I did not trace why there was more. A fifth of that phase was waiting, which I put down to the [pacing](reads-after-a-restart.md) that brought the reads' p99 from 42 ms to 8. |
| Following, by a tenth | [The profile is flat](reads-after-a-restart.md#following): zstd has 18%, hashing 13% and the caches 13%. **The cleaner did not start in the 900 s,** so a whole cycle of it is not measured at this size, and can only cost more. |
| The set-up, by 5.5 minutes | The load alone takes 15 minutes, at 203 MB/s. The absence takes 4 more, at 1.3 million commits a second. With no tests beside it, an earlier set-up took 23. |

The five minutes off meet their target by 1%, in one run. The peak of the primary's memory came in the load, [as was inferred](a-primarys-memory.md), and in the return it stayed 1,139 MiB under its cache.
The other rows of this work are in [seeding](stored-leaves.md), [packing](columns-by-name.md), [the week-old backup](other-returns-at-size.md) and [other workloads](other-returns-with-a-faster-primary.md).
