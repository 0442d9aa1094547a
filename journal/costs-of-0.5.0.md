# What the round of fixes cost

No cost showed above the noise in commits on one primary, commits on a pair, or the standard return. The runs are too few and too uneven to rule out a few percent.

Release 0.4.0 (55fdac45) and f3fd1610 took turns, 0.4.0 first, with no warm-up. Each was built with `make` and driven by its own benchmark, whose checks changed in this round.
The virtual machine had 32 AMD EPYC cores and 128 GiB, and ran nothing else, but its host was shared. Commits went to ext4, and the return's files were in memory.
Every run passed, with no wrong answer. Runs are in order, with the median in brackets.

| Case | Figure | 0.4.0 | f3fd1610 |
|---|---|---|---|
| One primary | Commits/s | 187,825, 185,887, 188,558 (187,825) | 171,064, 194,225, 181,414 (181,414) |
| | p99, ms | 2.23, 2.30, 2.28 | 2.52, 2.12, 2.42 |
| One primary, again | Commits/s | 187,165, 173,063, 141,789, 158,844, 182,396, 153,546, 177,071, 180,332 (175,067) | 187,067, 173,340, 152,613, 144,064, 176,818, 188,640, 178,698, 169,906 (175,079) |
| | p99, ms | 2.28, 2.49, 3.87, 3.07, 2.37, 4.23, 2.57, 2.44 | 2.25, 2.49, 3.26, 4.11, 2.62, 2.28, 2.44, 2.75 |
| A pair | Commits/s | 63,814, 61,599, 66,254 (63,814) | 64,470, 66,917, 62,590 (64,470) |
| | p99, ms | 7.19, 6.70, 6.19 | 6.37, 6.25, 6.63 |
| The standard return | Seconds until in step | 4.03, 3.98, 3.88 (3.98) | 4.02, 3.93, 3.96 (3.96) |
| | MB on the link | 18.17, 18.16, 18.15 | 18.15, 18.15, 18.14 |

In the first three turns, one primary's median was 3.4% lower after the fixes, and below 0.4.0's range. So that case ran eight more times each, on a fresh machine of the same kind, where the medians were equal.
That series was noisier: its five runs under 160,000 were those that waited longest for the host's processors.

One primary is `tidemark bench commits --size-mb 300 --threads 8 --seconds 10`, with 256 clients, and the pair adds `--members 2`. These runs took no turns with Valkey, so they do not compare with the published 145,000.

The return is `tidemark bench catch-up --hold 10 --lead-in 10`, with `--dir` on a file system in memory. It has the full size: 2,000 MB and 3.24 million missed commits, over a link that carries packets at 50 Mbit/s and 100 ms, with Reno.
As in 0.4.0's comparison with 0.3.0, the follower had to stay in step for 10 s, not the default 60. It had all 32 cores, where the published figure had eight.
