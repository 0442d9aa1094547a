# Cheaper checkpoints, and what a start reads

**Problem.** [At 200 GB](0.5.0-at-200-gb.md) a follower takes 1.13 cores, against a target of 0.6, and its checkpoints are 54% of that.

The figures are of `freight` at 20 GB, with `--replay-pages 3000` and the rules for a large file forced on, so that checkpoints follow each other as they do at 200 GB.

| Two followers of one primary, side by side for 180 s | Cores | MB/s written | Reads/s |
|---|---:|---:|---:|
| Before | 0.79 | 10.1 | 3,690 |
| No search of the caches, gaps in the rings, parents patched from their pages | 0.70 | 10.2 | 3,780 |

With 8% of the data in memory, giving records 70% of the cache in place of 28% took the reads from 2,760 a second to 120.
