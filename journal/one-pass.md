# One pass for a leaf, and what else a page costs

## The problem

At 200 GB (7853dd15) a follower's two cores bound its return: 493 core-seconds, or 55 µs for each page of the body, against a link that allows 56. Following took 1.15 cores, against a target of 0.6.
[A prototype](page-costs.md#4-one-pass-for-bodies-and-steps-alike) that went from the stored record straight to the new record had taken 35% off a delta and 43% off following.

**The one pass is built, and gains 4 to 7% of a body and nothing while following. Neither target is met.** This entry says where the rest of the prototype's gain came from, and what stands in the way.

## Method

A throwaway program applied recorded bodies and steps to an aged store, with a cache of 4%, files in memory and one thread: 1,000 MB of `freight`, 500 of `manifests` and 150 of `churn`.
The machine's load was 25 to 190, and one build's time varied by a quarter. So the builds that are compared ran at the same moment on the same core, twice. Every root was checked.

## The roofline

µs for a page of a shift's delta. The prototype ran beside the product. It does only what cannot be avoided with today's formats, so it is the limit.

| | `freight` | `manifests` | `churn` |
|---|---:|---:|---:|
| Compressing the new leaves | 11.3 | 17.5 | 21.6 |
| Unpacking the chunks | 5.0 | 5.7 | 4.6 |
| Expanding the held leaves | 4.0 | 4.2 | 8.2 |
| Hashing | 1.3 | 1.4 | 1.4 |
| Building, patching, reading, writing | 3.7 | 4.0 | 5.6 |
| **The limit** | **25.3** | **32.8** | **41.4** |
| The product before | 48.5 | 53.7 | 57.6 |

I had taken the difference for the cost of cells and pages. By stacks, the 23 µs of `freight` are:

| | µs | Could one pass remove it? |
|---|---:|---|
| Training dictionaries after a start | 5 | No. A long body hardly notices it. |
| Compressing takes longer, amid other work and with trials | 4 | No |
| Building cell by cell, and searching for patches | 3.7 | Most of it |
| The cache of records | 2.7 | No. Without it the follower cannot stay in step afterwards. |
| Hashing the held leaves | 1.8 | Yes |
| Reading ahead | 1.7 | No |
| The kernel, the sink and the counts of space | 4 | No |

Following is alike. The prototype takes 0.31 cores where the product takes 0.51, but it has no cache of records, no log and no real checkpoint.

## What was built

| Change | What it does |
|---|---|
| Misses overlap (47bf38cb) | Both caches have an index whose entry can be asked for ahead, without its lock. Steps, checkpoints and the counting of dropped pages ask for 16 to 32 pages together. Pages of every level are hashed as they are made. |
| One pass (a5f37189) | `LeafSplicer` follows a leaf's instructions by index, across splits and merges, and copies runs of cells straight into the new page. It replaced the amender's path for leaves. A body hashes held leaves only once a chunk's check has failed. |

Each pair is two runs. Each column has the changes before it too.

| | Before | Misses overlap | One pass |
|---|---:|---:|---:|
| **A delta, µs a page:** `freight` | 45.6, 46.3 | 45.0, 45.6 | **43.2, 43.6** |
| `manifests` | 55.2, 53.6 | 56.2, 53.4 | **53.1, 50.5** |
| `churn` | 62.2, 72.0 | 62.1, 72.3 | **58.1, 67.1** |
| `freight` at 10 GB, under a profiler, on two cores | 51.1 | | 48.0 |
| **Following, cores:** `freight` | 0.506, 0.621 | **0.498, 0.610** | 0.498, 0.611 |
| `manifests` | 0.684, 0.554 | **0.673, 0.549** | 0.674, 0.548 |
| `churn`, with no blind steps | 4.58, 3.81 | **4.49, 3.76** | 4.52, 3.77 |
| `freight` at 10 GB, with frequent checkpoints, in samples | 230,600 | | 226,500 |

At 200 GB, 47% of following's samples were in functions that only wait for memory, and I hoped to halve those. At 10 GB they were 24%, and fell by a sixth. Half of what the lookups lost
came back in the locks and in the asking. The indexes are twenty times as large at 200 GB, so it may gain more there. **That is not measured.**

The one pass is tested against the way that it left for large values. A leaf that ends in another chunk goes cell by cell, so both can be given the same instructions, right or wrong, and must agree.

## What was not built

| Idea | Why not |
|---|---|
| Write each leaf's record during its step, in place of a pending leaf | A replay must read no leaf, so it still needs pending leaves, and the log still needs their patches. It would add a way, and not replace one. Saving them is 12% of following at 200 GB, of which it might spare half. |
| Delete the delta in memory | It exists to put off compressing on one core, which is as dear as ever. |
| Make patches from the known copies | The search is 2% of following at 200 GB, and 1% of a body. |
| Cache the parents that the tip drops during a checkpoint, which the next one builds from their records | Tried. It gained 1 to 2% of following at 10 GB, with frequent checkpoints. |
| Other settings of zstd | See below. |
| Our own writer of zstd frames, with fixed tables | Reckoned at a tenth of a body, for some 350 lines that every stored byte would depend on. |

| Bytes; µs to pack and to expand a leaf | `freight` | `manifests` |
|---|---|---|
| Today | 798; 10.9, 5.3 | 1,455; 18.6, 6.8 |
| Steps of two bytes in the search, with Huffman kept on | 886; 9.7, 5.5 | 1,509; 17.8, 6.9 |
| The page placed just after its dictionary, which takes the simpler search | 804; 10.6, 5.2 | 1,468; 17.8, 6.8 |
| Two blocks, so that neither builds a Huffman table | 812; 11.9, 5.8 | 1,480; 14.8, 8.9 |

## What stands in the way

**A body:** zstd is 43% of it at 10 GB, and no other part is over 5% but the kernel. With these changes a page reckons to 51 µs at 200 GB, a tenth under what the link allows.

**Following,** from the stacks at 200 GB:

| Part | Cores | With a checkpoint every 4 s | Every 25 s |
|---|---:|---:|---:|
| Applying steps | 0.44 | 0.44 | 0.44 |
| Clients, the link, the scrub, hints to the disk | 0.11 | 0.11 | 0.11 |
| Checkpoints, at 16.5 µs a page | 0.57 | 0.39 | 0.22 |
| The cleaner, which was idle, by [the model](cheap-checkpoints.md#processor-time) | | 0.05 | 0.05 |
| **All** | **1.12** | **0.99** | **0.82** |

The last two columns are reckoned. So no interval reaches 0.6, and applying would have to lose half as well. Its largest part, hashing, is a fifth.

Rarer checkpoints are the one large gain, but a start then takes longer. With one every 0.6 s, that run served 5.1 s after a kill and 6.5 and 8.3 s after a loss of power, against a target of 5.
So a follower's `--replay-pages` stays at 10,000. One that would rather spare its cores and its disk can raise it.

The way to both is a replay that reads no parent either: log each parent's hash, and keep it pending as a list of changed pointers. A start would then read only the 12,000 pages above.
It is not built. A leaf's split needs its parent's keys, and a pending leaf needs its place from there.

## Reads while a follower catches up

After the [cheaper checkpoints](cheap-checkpoints.md), reads of `manifests` had a p99 of 590 to 810 ms during a catch-up of 34 s, where 0.5.0 had 380. Blind deltas have since made that catch-up a second or two.

```sh
tidemark bench real-size --workload manifests --size-mb 3000 --rate 1500 --disk-iops 300 --disk-mb-s 13 --parts restarts,cold --off 60 --warm 20 --lead-in 10 --hold 10
```

| Two seeds, side by side | 0.5.0 | Now | With blind steps' reads made patient |
|---|---:|---:|---:|
| After a kill: in step, s | 6.6, 6.2 | 1.4, 0.9 | 0.7, 2.1 |
| The slowest read meanwhile, ms | 278, 233 | 190, 78 | 182, 400 |
| After a loss of power: in step | 9.9, 14.7 | 3.7, 3.9 | 3.7, 4.6 |
| The slowest read | 398, 480 | 388, 393 | 280, 587 |
| A minute off: in step | 32.9, 32.2 | 6.6, 7.8 | 6.4, 6.9 |
| Reads' p99; the slowest | 78, 184; 1,700, 1,200 | 99, 100; 369, 398 | 176, 95; 220, 303 |

So it is no worse than 0.5.0 now, though the first two cases have only 8 to 22 reads. The last column gained nothing sure, and was dropped.

The target of 20 ms is missed: at 200 GB it was 80. A start keeps the disk at its limit, where a read waits for the next allowance, up to 100 ms, and a cold key needs several reads in a row.
The pace of patient reads takes 350 ms of such waits to find that limit, which is too late for a catch-up of seconds. It would have to be known from before the start.
