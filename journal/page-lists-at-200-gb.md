# Where the time goes at 200 GB, with starts from page lists

One run of 1638e6df on ten cores. A whole `make test` ran beside most of its set-up and its first minute of following. The return and the restarts had the machine to themselves.
It checked 290,022 answers, and none was wrong. It took every [short cut](../docs/internals/benchmark.md#at-the-real-size). **The long stretch of following and the five minutes off were not run.**

    tidemark bench real-size --size-mb 200000 --parts return,restarts

| | [The run before](blind-deltas-at-200-gb.md) | This run | Target | Limits: link, cores, disk | Read p99, ms | Commit p99, ms |
|---|---:|---:|---:|---:|---:|---:|
| Set-up, minutes | 23.1 | **25.2** | 20 | | | |
| Six hours away, s | 288.7 | 266.9 | 270 | 230, 187, 78 | 6.6 | 11.3, from 8.3 |
| Following for 30 s, cores | 1.12 | **0.69** | 0.6 | | 7.9 | 13.2 |
| Kill: serves, in step, s | 5.1, 8.7 | 0.6, 5.5 | 5, 10 | 0.6, 2.5, 4.2 | **96** | 4.9 |
| Power loss: the same | 8.3, 16.3 | 0.7, 7.9 | 5, 10 | 1.3, 2.8, 5.3 | **42** | 2.2 |
| The primary beyond its cache, MiB | 592 | **939** | 512 | | | |

The link's limit counts only the largest body, 1,375 of 1,515 MB. The return took **1.16** times that, against a target of 1.15, and 1.05 times the link's time for all its bytes.

| Phase | Ends, s | Link, Mbit/s | Follower's cores, others on them | Reads/s, MB/s | Writes/s, MB/s | Computing, disk, waiting, % | The busiest thread's | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Six hours away: first bytes | 2.9 | 0.1 | 0.07, 0.09 | 274, 6.9 | 1, 0.0 | 7, 2, 91 | upkeep 4, 2, 95 | 3.20 |
| Six hours away: body received | 242.6 | 45.9 | 1.46, 0.03 | 474, 21.8 | 129, 38.0 | 83, 1, 16 | apply 76, 1, 23 | 3.54 |
| Six hours away: body applied | 247.9 | 47.3 | 1.44, 0.00 | 1772, 37.9 | 22, 5.9 | 87, 2, 11 | apply 80, 7, 14 | 3.30 |
| Six hours away: in step | 266.9 | 45.0 | 0.86, 0.07 | 174, 1.2 | 108, 31.8 | 60, 1, 39 | apply 46, 1, 53 | 2.73 |
| Kill: serves | 0.6 | 0.4 | 0.48, 0.02 | 241, 22.3 | 50, 1.0 | 55, 0, 45 | tidemark 36, 0, 64 | 2.33 |
| Kill: missed steps applied | 4.0 | 8.1 | 0.64, 0.05 | 2511, 117.9 | 11, 1.4 | 40, 51, 9 | apply 39, 51, 10 | 2.16 |
| Kill: in step | 5.5 | 16.9 | 1.59, 0.00 | 1942, 67.7 | 48, 6.3 | 97, 3, 0 | apply 86, 3, 10 | 2.33 |
| Power loss: serves | 0.7 | 0.1 | 0.36, 0.00 | 300, 77.9 | 44, 0.9 | 38, 23, 38 | tidemark 31, 15, 54 | 2.35 |
| Power loss: body received | 2.8 | 31.6 | 0.33, 0.08 | 1457, 77.2 | 8, 0.1 | 30, 10, 60 | apply 12, 12, 75 | 2.45 |
| Power loss: body applied | 6.6 | 13.3 | 0.86, 0.04 | 1911, 112.3 | 11, 8.7 | 77, 23, 0 | apply 72, 28, 0 | 2.22 |
| Power loss: in step | 7.9 | 4.1 | 1.06, 0.03 | 587, 16.7 | 52, 12.3 | 100, 0, 0 | apply 100, 0, 0 | 2.12 |

## What it shows

- **The link is now the limit of the long return.** It carried 45 to 47 Mbit/s from the first bytes to the end, and the follower had half a core to spare. Only fewer bytes can shorten it.
- **A restart is bound by the disk,** which reads the missed steps' parents at nearly its full speed. Clients' cold reads wait behind those, and miss their p99 of 20 ms.
- **The primary's memory got worse,** though its budget for transfers was cut. That figure includes the set-up, and was [later put down to the load](a-primarys-memory.md).

## The first try was killed

In a run of af7fa9d4, the kernel killed the follower 16 s after it lost its link. An offline follower takes memory in advance for a delta, and took as free whatever its cache's pages and records did not fill.
But a full cache of 8 GB leaves over 300 MB for its tables. Only followers with one core had done this, until [all built deltas in memory](a-ships-processor-time.md).
It now takes nothing once the cache is three quarters full. That run had followed with 0.74 cores.
