# What the new store cost and gained where everything fits in memory

The [new store](stored-pages.md) was made for little memory and a slow disk. This checks the opposite case, against release 0.1.0 (dc0b825).
The standard case was not to get worse, nor commits and reads by over a tenth. At 13b3b21 all three had, and I blamed compression for all of
it without a profile. That was right only for reads.

## Where it ended

0.1.0 and 62e5c7d ran in turn, three times and in rotating order, on one 32-core virtual machine that ran nothing else, under the newer driver with `--binary`
and the seeds 9150 to 9152, on `freight` at 2,000 MB. The link carried packets, and the default TCP was Reno. No answer was wrong.
**0.2.0's default cache is 1,536 MiB on that machine, and 0.1.0's 512,** so the last column is the one with equal memory. Percentages compare medians.

| `tidemark bench` | Figure | 0.1.0 | 0.2.0 | | 0.2.0 with `--cache-mb 512` | |
|---|---|---:|---:|---|---:|---|
| `catch-up --hold 3 --lead-in 10` | In step after, s | 4.13, 4.06, 3.95 | 4.10, 4.20, 4.22 | **3% longer** | 4.22, 4.16, 4.15 | **2% longer** |
| | On the link, MB | 18.29, 18.26, 18.26 | 18.21, 18.17, 18.19 | 0.4% less | 18.17, 18.16, 18.18 | |
| | Commit p99 before, ms | 1.83, 2.86, 5.01 | 2.54, 1.15, 1.29 | | 1.04, 0.88, 0.92 | |
| | Commit p99 meanwhile, ms | 5.94, 4.36, 5.65 | 1.92, 1.90, 1.16 | Better | 1.53, 1.65, 2.10 | |
| | Read p99 before, ms | 0.71, 0.70, 0.89 | 0.47, 0.57, 0.74 | | 0.62, 1.03, 0.91 | |
| | Read p99 meanwhile, ms | 0.39, 0.43, 0.51 | 0.96, 0.65, 0.53 | Worse | 0.36, 0.59, 0.53 | |
| | The follower's directory at most, MB | 2,327, 2,328, 2,330 | 482, 476, 484 | Better | 474, 482, 478 | |
| `commits --threads 8 --seconds 5` | Thousands a second | 206, 204, 210 | 194, 214, 216 | 4% more | 203, 189, 222 | 1% fewer |
| | p99, ms | 2.44, 2.44, 2.28 | 2.47, 2.14, 2.10 | | 2.49, 2.98, 2.12 | |
| | Cores | 9.0, 9.0, 9.6 | 9.6, 10.3, 10.5 | Worse | 10.5, 10.0, 10.9 | |
| `reads --seconds 5` | Thousands a second | 785, 809, 813 | 842, 911, 980 | 13% more | 722, 770, 640 | **11% fewer** |
| | The follower's cores | 16.0, 16.3, 16.3 | 16.2, 15.2, 15.7 | | 17.6, 17.9, 17.1 | |
| | Its lag p99, ms | 127, 108, 115 | 285, 231, 236 | Worse | 236, 243, 243 | |
| `live --seconds 25` | Lag p99, ms | 68, 68, 65 | 166, 164, 166 | **Worse** | 164 | |
| | Commit p99, ms | 2.37, 1.88, 1.57 | 3.04, 1.38, 2.44 | | 2.25 | |
| | On the link, Mbit/s | 1.88, 1.87, 1.87 | 1.51, 1.50, 1.51 | Better | 1.51 | |
| | The follower's cores | 0.48, 0.46, 0.39 | 0.21, 0.22, 0.20 | Better | 0.20 | |
| | Its writes, MB/s | 11.9, 11.3, 11.3 | 1.0 each time | Better | 1.0 | |
| | Its peak memory, MB | 452, 434, 438 | 471, 460, 469 | Worse | 473 | |
| | The primary's cores | 0.87, 0.86, 0.84 | 0.87, 0.85, 0.85 | | 0.84 | |
| | Its writes, MB/s | 24.2, 24.6, 26.7 | 16.4, 16.3, 16.6 | Better | 17.6 | |
| | Its peak memory, MB | 620, 623, 620 | 1,663, 1,662, 1,668 | Worse | 624 | |
| `load --shifts 1` | MB/s | 238, 231, 213 | 238, 246, 252 | 6% more | 249, 216, 218 | 6% less |
| | The shift's commits, pipelined, thousands a second | 393, 434, 431 | 391, 374, 402 | **9% fewer** | 364, 359, 331 | **17% fewer** |
| | Directory to keys and values, after the load | 1.22, 1.19, 1.20 | 0.42, 0.41, 0.41 | Better | 0.39, 0.36, 0.38 | |
| | After the shift | 1.26, 1.29, 1.28 | 0.48, 0.46, 0.46 | Better | 0.42, 0.43, 0.44 | |
| `load --workload uniform --size-mb 1000 --shifts 0 --dir /dev/shm` | MB/s | 33, 31, 31 | 33, 38, 32 | 6% more | 15, 15, 14 | **Half** |
| | Processor time, s | 143, 147, 147 | 146, 130, 156 | | 363, 353, 370 | |
| | GB written | 30 each time | 6.1, 6.0, 6.6 | Better | 10.9, 10.6, 10.6 | |
| | Directory to keys and values, just after it | 1.55, 1.69, 1.57 | 2.29, 2.27, 2.44 | **Worse** | 1.43, 1.62, 1.63 | |

- **With the defaults, commits and reads are within the tenth. Much of that is the larger cache.** With equal memory, reads and pipelined commits are about as far
  behind as at e907409 and bdef88f, where they were 9 to 17% and 16% fewer. Reads pay for unpacking ([below](#reads)), and [pipelined commits](commit-pipeline.md#one-connection-that-pipelines)
  and [random keys](cleaning.md#loading-random-keys) wait for checkpoints.
- **The standard case takes 0.1 s longer.** At e907409 it was level: 4.16, 4.02 and 4.09 s against 4.13, 4.10 and 4.15. I suspect the longer steps, and did not test that.
- **The lag is the price of steps of 120 ms** (0895358). With 40 ms its p99 was 60 ms, at bdef88f.
- **The disk comes back later after deleting everything:** in 58 s, against 22 s at 13b3b21. That was not traced, nor was the larger directory after random keys with the larger cache.
- **The [baseline](baseline.md)** (0f752b9) ran in turn with e907409 on a busy machine, with `--lead-in 5 --give-up 30` and the files in memory. It was
  never in step within 30 s, and had taken 168, 168 and 165 MB by then. e907409 took 4.24, 4.24 and 4.36 s.
- `import`, `export`, `backup` and `restore` were not compared again.

The medians at 13b3b21, where the work below began, were these against 0.1.0's on the same machine: 4.40 s against 4.09; 183,000 commits/s against 190,000, with
a p99 of 7.56 ms against 2.86; 683,000 reads/s against 761,000; and a load of 143 MB/s against 220.

## Commits and loads

The load's profile showed 56% of 8 cores idle, so I traced each checkpoint's phases and the writer's waits.

- **Commits waited for a checkpoint that was still being gentle.** Its pace held them from 0.63 of the room, and spare threads joined only at 0.75.
  Between the two, each wait lasted one step of about 8 ms. Threads now join shortly before a wait, and a checkpoint begins with a quarter of its
  room free, not an eighth (dbe70e5). That alone took the load from 122 to 152 MB/s on 8 cores, in one run each.
- **Single steps took 100 to 160 ms,** which I put down to training dictionaries: it takes 30 ms on a free core, at every trial.

| A dictionary from 102 leaves, for two tables | ms | A leaf then takes, B |
|---|---:|---:|
| zstd's trainer | 34, 27 | 771, 773 |
| The same with 32 leaves | 14, 15 | 777, 783 |
| Its experimental interface, with one fixed setting | 3.9, 4.0 | 776, 781 |
| Eight slices of the samples, untrained | 1.7, 1.6 | 780, 803 |

A dictionary stays for good, so the slices only decide whether to train (9fdc9d1). I did not time that alone.

## Reads

A read cost the follower 25 µs, against 19.5, and zstd is most of the difference. These gains are of one lookup of about 10 µs. Each was
switched on and off every few milliseconds in a running follower, which cancels a busy machine's noise.

| Change | Cycles saved | |
|---|---:|---|
| Prefetch a page's keys | 800 to 1,200 | 0b5cc76 |
| An empty frame first, so that zstd does not take the dictionary for cold | 570 | 244dc1c |
| A segment's salt without a lock | 550 | c38a8e7 |
| The page's address in the cache's index | 1,300 | b1a6101 |
| A snapshot keeps its third level too | 620 | Not kept: each pin could hold another megabyte |
| Prefetch the child's pointer, the table of refusals or the new frame; no shared count of reads | 0 to 360 each | Not kept |

I expected the four to show in the rate, and the last two did not. The driver takes half the machine, so a microsecond is only 2% of it.
A third of unpacking is Huffman decoding in one stream, which zstd chooses for few literals with a dictionary. Four streams would need a forged table.
A dictionary placed just before the output saves 0.4 µs, and needs the experimental interface. Neither was built.

## The standard case

The body arrived as soon as 0.1.0's, and then took 200 to 250 ms more against 25. Finding the replaced pages took 80 ms of that, in 5 or 6 parts:
one split near the root left most of the tree to one thread. Rows of pages are now cut at the bounds that they share (4b6f7e1).
The steps that follow the body also became cheaper meanwhile, and I have not separated the two gains.

Cutting one level lower gave 585 parts and 40 ms, and is not in this release. I also took the rest for a second body built on one thread,
and shared smaller chunks: 4.18 s against 4.12. It was steps.

## A small cache on two cores

With `--cache-mb 32`, a step of over 1,024 pages was staged, at several syncs each. Single runs of
`live --workload uniform --size-mb 200 --seconds 20`, with that cache and two cores for the follower:

| Lag p99, s, at commits a second | 15,000 | 22,000 |
|---|---:|---:|
| 0.1.0 | 0.15 | 2.55 |
| 4 MiB for a step | 0.15 | 4.78 |
| Up to 16 MiB, as far as the cache has room (b94a301) | 0.71 | 1.29 |
| **That, and always 16 MiB for a single step (f2f6009)** | 0.25 | 1.61 |
| Always 16 MiB | 0.08 | 0.66 |

The last is the quickest here, but lets composed steps go beyond the cache, which was ruled out for the field case (defc858).
The follower still takes 1.1 to 1.25 cores, where 0.1.0 took 0.7 to 0.95. It writes under a quarter as much.
