# What the new store cost and gained where everything fits in memory

The [new store](stored-pages.md) was made for little memory and a slow disk. This checks the opposite case. Release 0.1.0 (dc0b825) and 13b3b21 ran
in turn, three times, on a 32-core virtual machine that ran nothing else. Both ran under 13b3b21's driver, with `--binary` and `--seed 7021`, on `freight`
at 2,000 MB. The ship's link carried packets, and the host's default TCP was Reno. No answer was wrong.

| `tidemark bench` | Figure | 0.1.0 | 13b3b21 | |
|---|---|---:|---:|---|
| `catch-up --hold 10 --lead-in 20` | In step after, s | 4.09, 4.01, 4.11 | 4.46, 4.38, 4.40 | Worse |
| | On the link, MB | 18.27, 18.24, 18.26 | 18.41, 18.41, 18.40 | 1% more |
| | Commit p99 before, ms | 1.22, 1.41, 1.65 | 1.26, 1.41, 1.53 | Level |
| | Commit p99 meanwhile, ms | 6.37, 7.26, 9.05 | 1.86, 2.89, 1.92 | Better |
| | Read p99 before, ms | 0.51, 0.58, 0.65 | 0.89, 0.87, 0.76 | Worse |
| | Read p99 meanwhile, ms | 0.39, 0.44, 0.57 | 0.53, 0.68, 0.50 | Level |
| | The follower's directory at most, MB | 2,326, 2,329, 2,329 | 506, 494, 498 | Better |
| `commits --threads 8 --seconds 5` | Thousands a second | 149, 204, 190 | 183, 166, 191 | Level |
| | p50, ms | 1.62, 1.18, 1.26 | 1.12, 1.25, 1.10 | Level |
| | p99, ms | 3.68, 2.47, 2.86 | 7.56, 8.19, 7.04 | Worse |
| `reads --seconds 5` | Thousands a second | 719, 797, 761 | 683, 650, 696 | Worse |
| | The follower's cores | 15.3, 16.2, 15.7 | 17.7, 17.4, 17.7 | Worse |
| | Its lag p99, ms | 160, 125, 127 | 85, 105, 90 | Better |
| `live --seconds 25` | Lag p99, ms | 66.8, 64.9, 67.5 | 61.1, 60.5, 61.1 | Better |
| | Commit p99, ms | 1.51, 1.27, 2.28 | 1.70, 1.04, 1.50 | Level |
| | On the link, Mbit/s | 1.88 each time | 1.88 each time | Level |
| | The follower's cores | 0.41, 0.39, 0.40 | 0.28, 0.27, 0.28 | Better |
| | Its writes, MB/s | 11.4, 11.5, 11.2 | 1.2, 1.3, 1.3 | Better |
| | Its peak memory, MB | 448, 443, 445 | 494, 491, 484 | Worse |
| | The primary's cores | 0.83, 0.80, 0.84 | 0.92, 0.89, 0.92 | Worse |
| | Its writes, MB/s | 26.2, 26.6, 24.3 | 16.9, 17.9, 16.4 | Better |
| `load --shifts 1` | MB/s | 220, 201, 224 | 143, 151, 140 | Worse |
| | Directory to keys and values, after the load | 1.20, 1.23, 1.22 | 0.40, 0.41, 0.38 | Better |
| | After the shift | 1.31, 1.28, 1.27 | 0.35, 0.41, 0.39 | Better |

So writes and space fell several times over, and loading, cold reads and the tail of commits at full speed paid for it. Compression is the
likely cause of all three; none was profiled here. The [earlier 3.5 s](figures-of-0.1.0.md) for the catch-up came from the old link.

Only 13b3b21 ran the other cases in [the manual](../docs/performance.md), once each. Against 0.1.0's figures from other machines, `import`, `export`,
`backup`, `restore` and `verify` are all slower. `load --workload uniform --size-mb 1000` came last, and the run's time limit ended it after about
two minutes. So it ran again with `--dir /dev/shm` on a shared machine, once for each build, the first two side by side. This is the largest loss, and it is
unexplained: the new store writes less, and takes over twice the processor time.

| Random keys, incompressible values | MB/s | Directory to keys and values | Processor, s | Written, GB |
|---|---:|---:|---:|---:|
| 0.1.0 | 23 | 1.55 | 196 | 30 |
| e62e506 | 8 | 1.83 | 446 | 10 |
| 22ec2c6 | 8 | 1.91 | 486 | 15 |
