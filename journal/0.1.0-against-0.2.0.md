# What the new store cost and gained where everything fits in memory

The [new store](stored-pages.md) was made for little memory and a slow disk. This checks the opposite case, against release 0.1.0 (dc0b825).
The standard case was not to get worse, nor commits and reads by over a tenth. At 13b3b21 all three had, and I blamed compression for all of
it without a profile. That was right only for reads.

## Where it ended

The two ran in turn, three times, on 32-core virtual machines that ran nothing else, under the newer driver with `--binary` and `--seed 7340`, on
`freight` at 2,000 MB. The first two commands are of e907409, and the others of bdef88f on a second machine. The link carried packets, and the
default TCP was Reno. No answer was wrong. The last column has the medians of an earlier such comparison, on a third machine.

| `tidemark bench` | Figure | 0.1.0 | 0.2.0 | | 0.1.0 and 13b3b21 |
|---|---|---:|---:|---|---:|
| `catch-up --hold 3 --lead-in 10` | In step after, s | 4.13, 4.10, 4.15 | 4.16, 4.02, 4.09 | Level | 4.09, 4.40 |
| | On the link, MB | 18.23, 18.23, 18.26 | 18.31, 18.32, 18.35 | 0.5% more | |
| | Commit p99 before, ms | 1.48, 4.02, 2.81 | 1.35, 3.75, 1.21 | Level | |
| | Commit p99 meanwhile, ms | 7.12, 7.63, 6.50 | 2.44, 1.90, 1.38 | Better | |
| | Read p99 before, ms | 0.71, 0.77, 0.76 | 0.86, 0.87, 0.85 | Worse | |
| | Read p99 meanwhile, ms | 0.40, 0.39, 0.43 | 0.60, 0.52, 0.47 | Worse | |
| | The follower's directory at most, MB | 2,329, 2,329, 2,326 | 479, 479, 474 | Better | |
| | The shift's commits, pipelined, thousands a second | 344, 330, 351 | 289, 287, 306 | **16% fewer** | |
| `commits --threads 8 --seconds 5` | Thousands a second | 180, 209, 195 | 200, 195, 203 | Level | 190, 183 |
| | p99, ms | 2.84, 2.28, 2.67 | 2.54, 2.75, 2.64 | Level | 2.86, 7.56 |
| | Cores | 8.8, 9.6, 9.4 | 10.1, 9.8, 10.4 | Worse | |
| `reads --seconds 5` | Thousands a second | 733, 776, 772 | 611, 706, 709 | **9% fewer** | 761, 683 |
| | The follower's cores | 16.1 each time | 16.8, 17.5, 17.6 | Worse | |
| | Its lag p99, ms | 193, 114, 149 | 95, 94, 88 | Better | |
| `live --seconds 25` | Lag p99, ms | 66.8, 66.2, 66.8 | 61.1, 59.9, 59.9 | Better | |
| | Commit p99, ms | 1.86, 1.56, 2.28 | 1.34, 1.64, 2.34 | Level | |
| | The follower's cores | 0.41, 0.41, 0.45 | 0.22, 0.21, 0.21 | See below | 0.40, 0.28 |
| | Its writes, MB/s | 11.4, 11.5, 11.9 | 0.5 each time | See below | 11.4, 1.3 |
| | Its peak memory, MB | 433, 456, 449 | 362, 363, 359 | See below | 445, 491 |
| | The primary's cores | 0.83, 0.84, 0.83 | 0.94, 0.90, 0.90 | Worse | |
| | Its writes, MB/s | 25.9, 25.9, 26.0 | 19.2, 18.4, 17.9 | Better | |
| `load --shifts 1` | MB/s | 206, 232, 241 | 196, 226, 206 | **11% less** | 220, 143 |
| | Directory to keys and values, after the load | 1.19 each time | 0.36, 0.35, 0.36 | Better | |
| | After the shift | 1.30, 1.29, 1.29 | 0.42, 0.40, 0.43 | Better | |

- **Reads do not reliably meet the tenth.** Two other such comparisons, a few commits earlier, gave 700 against 844 and 692 against 829: 17% fewer.
- **The follower's three `live` rows flatter.** At bdef88f it began a checkpoint every 30 s, which is longer than the run. It is 20 s again (14a1f59).
  One run of that on a busy machine gave 0.31 cores, 1.2 MB/s and 439 MB.
- **The [baseline](baseline.md)** (0f752b9) ran in turn with e907409 on a busy machine, with `--lead-in 5 --give-up 30` and the files in memory. It was
  never in step within 30 s, and had taken 168, 168 and 165 MB by then. e907409 took 4.24, 4.24 and 4.36 s.
- `import`, `export`, `backup` and `restore` were not compared again. [cleaning.md](cleaning.md) has the load of random keys.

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
