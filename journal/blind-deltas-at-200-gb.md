# Where the time goes at 200 GB, with blind deltas

One run of 7853dd15, which is the first with blind deltas and has neither the new packing nor the cheaper pages. It had ten cores to itself, while compilers ran on the other 22 and shared the host's disk and memory.
It checked 502,850 answers, and none was wrong. It took every [short cut](../docs/internals/benchmark.md#at-the-real-size).

    tidemark bench real-size --size-mb 200000

| | [0.5.0](0.5.0-at-200-gb.md) | This run | Target | Limits: link, cores, disk | Read p99, ms | Commit p99, ms |
|---|---:|---:|---:|---:|---:|---:|
| Set-up, minutes | 32 | 23.1 | 20 | | | |
| Six hours away, s | 379 | 288.7 | 270 | 238, 247, 79 | 9.9 | 18.2, from 11.4 |
| Following, cores | 1.13 | 1.15 | 0.6 | | 19 | 5.4 |
| Five minutes off, s | 128 | 38.8 | 30 | 23, 21, 19 | 22 | 8.8 |
| Kill: serves, in step, s | 8, 20 | 5.1, 8.7 | 5, 10 | 0.2, 4.3, 6.2 | 80 | 8.5 |
| Power loss: the same | 8, 20 | 8.3, 16.3 | 5, 10 | 1.8, 8.0, 9.5 | 84 | 5.1 |
| The primary beyond its cache, MiB | | 592 | 512 | | | |

The link's limit counts only the largest body: 1,420 of the return's 1,588 MB, and 137 of 161 after five minutes. The column of 0.5.0 is from another rig.

| Phase | Ends, s | Link, Mbit/s | Follower's cores, others on them | Reads/s, MB/s | Writes/s, MB/s | Computing, disk, waiting, % | The busiest thread's | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Six hours away: first bytes | 2.1 | 0.1 | 0.08, 0.20 | 273, 7.3 | 0, 0.0 | 5, 10, 85 | cold reads 0, 8, 92 | 3.79 |
| Six hours away: body received | 258.3 | 44.3 | 1.72, 0.07 | 489, 22.9 | 98, 34.0 | 99, 1, 1 | apply 94, 1, 5 | 4.08 |
| Six hours away: body applied | 274.6 | 45.9 | 1.74, 0.03 | 794, 24.2 | 86, 29.1 | 95, 4, 1 | apply 85, 7, 8 | 3.97 |
| Six hours away: in step | 288.7 | 40.9 | 1.78, 0.00 | 212, 8.8 | 163, 50.9 | 99, 1, 0 | apply 94, 1, 5 | 3.21 |
| Following | 900.5 | 3.1 | 1.15, 0.11 | 2289, 20.2 | 118, 11.7 | 84, 7, 9 | upkeep 58, 5, 36 | 2.70 |
| Five minutes off: serves | 6.4 | 0.0 | 0.24, 0.22 | 1940, 118.4 | 5, 0.1 | 21, 78, 1 | tidemark 15, 79, 7 | 2.78 |
| Five minutes off: body received | 30.9 | 44.9 | 1.22, 0.13 | 1226, 38.3 | 109, 28.4 | 82, 9, 9 | apply 62, 2, 36 | 3.58 |
| Five minutes off: body applied | 35.2 | 38.7 | 1.05, 0.11 | 2320, 65.3 | 12, 3.0 | 74, 17, 8 | spare 56, 22, 22 | 3.23 |
| Five minutes off: in step | 38.8 | 6.9 | 1.44, 0.08 | 1161, 18.1 | 134, 32.7 | 96, 4, 0 | apply 93, 4, 3 | 2.81 |
| Kill: serves | 5.0 | 0.1 | 0.78, 0.16 | 2271, 69.5 | 7, 0.1 | 71, 28, 1 | tidemark 61, 31, 8 | 2.72 |
| Kill: missed steps applied | 6.2 | 5.8 | 0.54, 0.21 | 2161, 130.4 | 42, 1.4 | 46, 54, 0 | upkeep 21, 79, 0 | 2.71 |
| Kill: in step | 8.7 | 30.1 | 1.65, 0.09 | 1847, 39.3 | 109, 17.3 | 92, 8, 0 | upkeep 84, 16, 0 | 2.75 |
| Power loss: serves | 8.2 | 0.0 | 0.61, 0.20 | 1660, 100.1 | 4, 0.0 | 61, 39, 1 | tidemark 55, 40, 5 | 2.66 |
| Power loss: body received | 10.8 | 32.9 | 0.66, 0.22 | 2628, 54.0 | 24, 6.5 | 46, 54, 0 | upkeep 35, 65, 0 | 3.11 |
| Power loss: body applied | 15.2 | 13.7 | 1.69, 0.05 | 1431, 40.1 | 84, 21.5 | 100, 0, 0 | apply 84, 4, 11 | 2.62 |
| Power loss: in step | 16.3 | 0.2 | 1.71, 0.04 | 1145, 41.0 | 88, 16.8 | 100, 0, 0 | apply 100, 0, 0 | 2.52 |

## What it shows

- **Six hours away.** The link and the cores are both nearly full. All the bytes need 266 s of the link, and the follower computed for 493 core-seconds. So neither a cheaper page nor a better packer can gain much alone.
  The primary took 1.4 cores more while it encoded.
- **Following gained nothing at this size,** though the [cheaper checkpoints](cheap-checkpoints.md) had taken it from 0.79 to 0.70 cores at 20 GB. That figure misled: the cost grows with the data. The thread that
  checkpoints took 49% of the samples, and the one that applies 40%. Look-ups in the two caches head the profile, and hashing is under a tenth. The cleaner moved nothing in 900 s, so its cost is still unknown.
- **Five minutes off.** The link stood for the first 6.4 s, while the log was replayed at the disk's full speed, and was nearly idle for the last 3.6.
- **After a power loss** the replay read about 820 MB. The delay then made the backlog a blind delta of 10 MB, which took 4.4 s to apply after its last byte.
