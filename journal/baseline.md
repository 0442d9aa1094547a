# The baseline: changed pages, shipped whole

The baseline is commit 0f752b9, the first that ran end to end. A delta there is every changed page,
whole, through zstd. Later work is timed against it with `tidemark bench ... --binary PATH`.

Both runs below used `freight` at 2,000 MB with the default 512 MiB cache, at the same time, on one 32-core
virtual machine (AMD EPYC, ext4). Other jobs kept its load average between 27 and 53 and shared its disk, so
latencies are poor; bytes and sizes are not affected. One run each.

## Three followers on loopback, and one away for a shift

    tidemark bench catch-up --paced --followers 3 --link fast --hold 20 --seed 21

| Wanted | Measured |
|---|---|
| 15,000 commits/s for a whole shift | 3,240,000 commits at 15,000/s; p50 7.9 ms, p99 70 ms |
| The three that stayed keep up | lag p50 0.41 to 0.45 s, p99 4.5 to 4.9 s, worst 6.2 s |
| The fourth comes back by delta | 98.4 MB, in step after 2.2 s, no snapshot |
| One root hash | the same on all 5 nodes; 410,356 answers checked, none wrong |
| Primary's directory at most 1.6x the 1,824 MB loaded | 2,272 MB at the end (1.25x), 2,573 MB at its peak (1.41x) |
| Memory at most the cache plus 200 MB, 737 MB | **missed**: primary 830 MB, followers 810 to 858 MB, the absent one 574 MB |

## The standard case, over a ship's link

    tidemark bench catch-up --seed 22 --give-up 120

The follower **never got in step**. In 120 s it took 743 MB, all that the link could carry and 5.0 times the
yardstick of 148.7 MB, and its lag was 5.5 s at the median. It did advance, by deltas, and none of 152,603
checked answers was wrong.

An earlier estimate had predicted this: whole pages need 50 to 78 Mbit/s just to keep up. A larger step repeats fewer
hot pages, so the lag settles at the step size at which the stream fits the link, which is more than the 2 s
that count as in step. On a 100 MB database the same code did stay in step on that link, with 0.9 s of lag,
because a small tree has few pages to change. A small run would have hidden the problem.

## What the first measurements got wrong

Disk writes were first taken from `write_bytes` in `/proc/PID/io`, which showed 54 to 57 GB for each follower
that stayed. On this kernel that count rounds a small write up to a whole large folio. The benchmark now
counts the bytes given to write calls.

## The release against it

[docs/performance.md](figures-of-0.1.0.md#against-the-baseline) has three alternate runs at 7a07592. The same was run twice before,
as fixes came in, with seeds 311 and 412:

| | Baseline | 124719e | Baseline | 4d6b83f |
|---|---|---|---|---|
| In step after, s | Not within 30 | 3.45, 3.50, 3.68 | Not within 30 | 3.53, 3.44, 3.60 |
| Commit p99 meanwhile, ms | 5.7, 5.6, 5.6 | **8.7, 6.8, 9.3** | 6.3, 5.7, 7.2 | **9.9, 7.0, 10.4** |
| Commits, thousands a second | 112, 119, 119 | 221, 179, 204 | 125, 126, 116 | 201, 199, 198 |
| With a follower | 54, 68, 70 | 174, 151, 172 | 64, 65, 71 | 172, 130, 179 |
| Reads | 36, 43, 39 | 800, 770, 803 | 44, 45, 41 | 782, 685, 789 |

Commit p99 during the catch-up is the one row that the baseline wins, in all three sets. The windows differ: the release writes the
follower's pages to the shared disk within 3.5 s, and the baseline's figure is over 30 s.
