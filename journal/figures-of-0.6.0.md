# The last timings of 0.6.0

fd5ec60a against 0.5.0 (d81a6e7c), alternately and three times each, on an idle virtual machine with 32 AMD EPYC cores. No answer was wrong.
The aim was that nothing be over 5% worse. **Bold medians miss that.** Every run is given, in its order.

Each command follows `tidemark bench`. The first three cases ran side by side, on 10, 12 and 10 cores of their own, with `--dir /dev/shm`. `commits` then had the whole machine and its disk.
The standard return used each release's own driver. The others used the new driver for both, with `--binary`.

## The standard return

`catch-up --size-mb 2000 --hold 5 --lead-in 10`

| | 0.5.0 | 0.6.0 | Medians |
|---|---|---|---:|
| In step, s | 4.00, 3.94, 3.99 | 4.06, 3.97, 4.03 | +1% |
| MB on the link | 18.17, 18.15, 18.15 | 17.53, 17.52, 17.51 | -3% |

## The field case

`field --size-mb 2000 --follow 0.15 --seconds 15 --hold 5 --restart-gap 5 --parts return,following,restarts`

| | 0.5.0 | 0.6.0 | Medians |
|---|---|---|---:|
| In step, s | 4.61, 4.63, 4.57 | 4.85, 5.06, 4.56 | **+5.2%** |
| MB on the link | 21.3, 20.5, 20.6 | 20.0, 20.0, 19.6 | -3% |
| Read p99 meanwhile, ms | 4.4, 5.1, 4.7 | 6.1, 3.9, 4.6 | -2% |
| Commit p99 meanwhile, ms | 10.8, 13.4, 12.7 | 8.3, 9.0, 9.0 | -29% |
| The follower's cores afterwards | 0.48, 0.50, 0.44 | 0.44, 0.39, 0.42 | -13% |
| Its lag p99, ms | 456, 474, 470 | 413, 474, 434 | -8% |
| Its writes, MB/s | 4.35, 5.05, 4.44 | 4.43, 4.48, 4.51 | +1% |
| In step after a kill, s | 0.94, 1.10, 1.44 | 1.24, 1.07, 1.05 | -3% |
| After a power loss, s | 1.67, 1.72, 1.59 | 1.61, 1.78, 1.92 | **+7%** |
| The primary's cores | 1.54, 1.63, 1.57 | 1.64, 1.64, 1.60 | +4% |
| MiB beyond the cache: the follower | 59, 57, 60 | 60, 57, 60 | +2% |
| The primary | 160, 154, 158 | 186, 185, 181 | **+17%** |

The ranges of the two bold times overlap, and the link loses packets at random, so three runs do not settle them. The primary's 27 MiB are in every run, and were not traced.

So d18c7598 had nine more runs beside nine of 0.5.0, with `--parts return,restarts` and the seeds 1 to 3, three side by side.

| Median and range, s | 0.5.0 | 0.6.0 | Medians |
|---|---|---|---:|
| In step | 4.53 (4.24 to 5.06) | 4.66 (4.45 to 4.99) | +2.9% |
| After a kill | 1.31 (1.20 to 1.46) | 0.99 (0.92 to 1.40) | -24% |
| After a power loss | 1.62 (1.32 to 1.68) | 1.49 (1.29 to 1.97) | -8% |

The return's difference is all in seed 1, at 12%, which always ran first and on the same cores. So a loss of 5% is not ruled out. A whole run, with its set-up, took 6% longer and 13% more processor time, which was not traced.

## At sea

`at-sea --size-mb 200 --followers 22 --returning 20 --seconds 20 --hold 20`

| | 0.5.0 | 0.6.0 | Medians |
|---|---|---|---:|
| The median ship is in step, s | 9.98, 5.03, 9.86 | 6.30, 6.44, 5.33 | -36% |
| The slowest, s | 13.3, 5.9, 10.4 | 8.6, 7.8, 7.5 | -24% |
| The mean ship in step, kbit/s | 11.6, 11.7, 11.5 | 11.9, 11.7, 7.2 | +1% |
| The busiest | 17.0, 17.8, 16.9 | 18.5, 17.8, 11.3 | +4.7% |
| Bytes over the compressed log's: in step | 0.28, 0.32, 0.28 | 0.28, 0.28, 0.28 | 0 |
| Returning | 0.27, 0.26, 0.27 | 0.28, 0.28, 0.27 | +4% |

The ships' pace is 10 s. So the times vary by more than they differ, and a window of 20 s may hold a step more or fewer.

## Commits

| A second | Options | 0.5.0 | 0.6.0 | Medians |
|---|---|---|---|---:|
| 256 clients, thousands | `--size-mb 300 --threads 8 --seconds 6` | 140, 146, 139 | 159, 145, 153 | +9% |
| One client | `--size-mb 100 --clients 1 --seconds 4` | 1,592, 1,892, 1,577 | 2,093, 2,127, 1,907 | +31% |
| A group of three, thousands | `--size-mb 100 --threads 8 --members 3 --seconds 4` | 59.9, 58.6, 60.4 | 54.3, 52.0, 52.4 | **-13%** |

Shortly before, on another such machine, the same three gave +4%, +14% and -12%.

### The group's loss

It is not the disk. Both releases make as many syncs and writes for a commit, and the loss is larger without one. These had `--size-mb 50 --seconds 3`, and switches in one binary:

| Thousands a second | 0.5.0 | 0.6.0 |
|---|---|---|
| On the disk | 59.9, 53.6, 59.9 | 56.9, 52.0, 54.1 |
| On tmpfs | 102, 92, 97 | 77, 73, 78 |
| On the disk, with pages checked on the caller's thread | | 49.2, 49.0, 56.0 |
| With no check of pages, and no charge for work | | 54.2, 52.6, 51.7 |

So neither [admission](admission.md)'s checks nor its fair order costs it. A member's one applying thread spends 6.7% of its time taking batches from the queues,
and held a lock meanwhile that every client's thread needed. With a175f3fb they mostly did without it, which gained on eight cores.

**On the idle machine that did not show.** With the group's command above, a175f3fb made 58.5, 49.7 and 52.4 thousand, and 0.5.0 made 58.9, 64.4 and 61.1. The medians differ by **14%**, so the loss stands, and its cause is not known. That commit was reverted.
