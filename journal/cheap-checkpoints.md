# Cheaper checkpoints, and what a start reads

## The problem

[At 200 GB](0.5.0-at-200-gb.md) a follower takes 1.13 cores, against a target of 0.6, and its checkpoints, 1.3 a second, are 54% of that. It serves 8 s after a kill, against 5.
With a checkpoint every 20 s it served after 15.6.

**Nothing here ran above 20 GB.** The machine's load was 80 to 240 on 32 cores, so nearly every access to memory missed the processor's cache. Builds ran side by side as followers of one primary. Trust the counts and the ratios.

## A model at a tenth of the size

`freight` at 20 GB has a tenth of the hot pages. So a tenth of `--replay-pages` gives a checkpoint the same share of them, once the rules for a large file are forced on (`has_large_file()`, patched by hand).

| For | Commits/s | What carries over to 200 GB |
|---|---:|---|
| Processor time and writes | 15,000 | The figures for each second. The file ages ten times as fast. |
| A start's reads | 1,500 | Seconds, on a disk of 300 operations and 12.5 MB/s |

With 1,000 pages the second gave 1.65 checkpoints a second, 11 MB/s when scaled, and 7.6 s of reads for a start. The real figures are 1.3, 12.2 and 8.2.
The model leaves out what grows with the cache or the number of segments.

## A replay already reads no leaf

I was to make it read few. But the log has had each leaf's hash and patch since [pending leaves](blind-steps.md). **What a replay reads is parents:** the pages of level 1, each a whole record and up to eight patches.

I killed followers, dropped their files from the system's cache, and traced the reads of a start. An operation is a run of blocks that nothing had asked for yet. Each cell has the seconds that
the operations and the bytes need, of which the larger counts. A row is one kill.

| Checkpoints, as at 200 GB | Pages read | Exact reads | 32 KiB around each | **64** | 128 |
|---|---:|---:|---:|---:|---:|
| Every 0.6 s, for 2 minutes | 973 | 10.5, 1.6 | 7.6, 3.7 | **3.9, 4.7** | 3.1, 5.8 |
| Every 20 s, for 2 minutes | 6,849 | 22.1, 3.5 | 9.1, 4.5 | **5.3, 4.7** | 2.5, 4.8 |
| Every 13 s, for 40 minutes | 6,288 | 37, 4.4 | 8.0, 6.3 | **5.5, 7.0** | 4.1, 7.9 |
| That, with parents' patches in segments of their own | 6,419 | | 8.1, 6.3 | 5.7, 7.1 | 3.6, 8.2 |
| That, with three patches at most | 6,215 | | 5.6, 4.8 | 3.9, 5.3 | 2.8, 6.1 |

**Frequent checkpoints buy little.** Seven times the pages took a fifth more time, since each checkpoint lengthens the chains and scatters them: a page cost 3.2 exact reads in the first row, and 1.0 in the second.
What a longer log does cost is the processor's time to replay it, about a tenth of its span.

Three patches at most cost 1.5 MB/s more, of 5.8, and were not kept. They are the next thing to try if a start matters more than wear.

**The warm-up was in the way.** Once a replay had read 256 pages, it read the newest parents for 2 s or more. With that, three of these starts read 1.4 to 2.6 times as much, though there no disk was slow enough to cut it short.

So a start now reads 64 KiB around a parent, and that first pass of the warm-up is gone. The rest of it goes on after the replay, behind steps and readers.

`bench real-size --size-mb 4000 --rate 1500 --disk-iops 300 --disk-mb-s 13` stands for 40 GB with rare checkpoints. Each row ran beside the old build. A kill falls anywhere in a checkpoint's cycle.

| Serves, in step, s | Kill | Power loss | Read p99 while catching up, ms | The old build beside it |
|---|---:|---:|---:|---|
| That pass moved to after the replay | 2.0, 7.5 | 5.0, 35 | 1,400; 690 | 6.5, 7.2; 7.8, 46; 68 and 320 ms |
| **That pass deleted** | **2.4, 3.0** | **3.0, 6.8** | 150; 190 | 4.7, 6.1; 6.1, 8.8; 93 and 200 ms |

Moving it was my first try, and readers then waited behind it. The 35 and 46 s were a delta that read its leaves. No answer was wrong.

Other data, with all the changes, one run each beside the old build:

| Old, new | Cores: follower; primary | MB/s written | Reads/s | Read p99, ms | Serves after a kill, s | After a power loss: serves; in step |
|---|---:|---:|---:|---:|---:|---:|
| `manifests`, as above | 0.12, 0.12; 0.30, 0.30 | 1.6, 1.6 | 276, 286 | 86, 85 | 6.3, **1.5** | 6.1, 2.4; 70, 34 |
| `churn`, 300 MB at 1,000 commits/s, with a cache of 32 MiB and no cap on memory | 0.39, 0.40; 0.41, 0.41 | 5.5, 5.6 | 99, 181 | 4.5, 5.3 | 0.4, 0.4 | 0.5, 0.5; 1.2, 1.5 |

Neither gained processor time, nor did `freight` in these runs, whose checkpoints are rare. `manifests` keeps that disk at its limit in either build, and its reads waited longer while the new one caught up: 590 and 810 ms, against 370 and 380.
I did not trace `churn`'s reads. No follower went more than 45 MiB beyond its cache.

## Processor time

With 3,000 pages, which stands for 30,000. Thousandths of a core, from stacks, before and after in the same 15 s:

| Change | Its functions, before | After | Notes |
|---|---:|---:|---|
| A place is forgotten when it is written again, so no cache is searched for freed segments | 4 | 9 | **A loss at this size.** The search grows with the cache, and took 64 at 200 GB. The lookups do not. |
| A new record takes an erased one's gap in the ring | 46 | 14, and about 18 to keep the gaps | The copying that it saves is not in these. Rounding sizes costs 1% of the ring. |
| A parent is patched against its cached page, and its chain is noted | 91 | 75 | Only for a parent that did not change while it was being saved, since no other reaches the cache |
| The search for a patch makes no call for a byte that fails | Not measured alone | | It gives the same bytes. |

| All four, for 180 s, which is three passes of the cleaner | Cores | MB/s written | Reads/s that miss the node's cache | Resident, MiB, with 800 of cache |
|---|---:|---:|---:|---:|
| Before | 0.79 | 10.1 | 3,690 | 834 |
| After | **0.70** | 10.2 | 3,780 | 841 |

The cleaner was about 0.05 of either, and up to 0.15 during a pass. Half of a pass is loading every parent of the tree.

I had hoped to make a checkpoint three times cheaper. It takes 19 µs a page, and no part is over a sixth of that: compressing, joining patches, the two caches, settling, counting.
Huge pages for the caches' indexes (glibc's `hugetlb` tunable) changed nothing that I could tell.

| `--replay-pages`, as at 200 GB | Checkpoints every, s | Pages written a second | MB/s of records |
|---|---:|---:|---:|
| 10,000 (the slow model, scaled) | 0.6 | 34,700 | 11.0 |
| 30,000 | 4 | 23,500 | 7.8 |
| 70,000 | 13 | 17,400 | 5.7 |
| 100,000 | 25 | 13,400 | 4.9 |

A follower's default was 10,000, and is now a primary's 30,000. By these tables that saves about 0.16 cores and 3 MB/s, and serves about 1.5 s later. That is reckoned.
To check it, run `bench real-size --parts following,restarts` at 200 GB with each, by `--follower-option=--replay-pages=N`.

## The records' share

At 4% of `freight`, records already had 70% of the cache. At 8%, as a relay has, they had 28 to 40%. With 1,600 MiB:

| Checkpoints | Share | Reads/s | Leaves unpacked a second | Cores |
|---|---:|---:|---:|---:|
| Frequent | 28% | 2,760 | 5,300 | 0.65, 0.79 |
| | **70%** | **120** | 8,500 | 0.72, 0.68 |
| Every 20 s | 28% | 3,930, with some cleaning | 4,900 | 0.46 |
| | **70%** | **107** | 8,300 | 0.46 |

What pages need follows the load, not the cache. So a follower's records now reach 70% at three caches of stored data, in place of 4.3, if 384 MiB are left for pages. A primary holds whole
leaves unsaved. I did not measure one, and its rule is as before.

## Cleaning on the applying thread

A follower that waited for a checkpoint, or began a body, also took the cleaner's steps. On a short disk that was 15 s of a return's tail. It now takes them only if the disk is nearly full or the waste is far too much,
since nothing else bounds either while one body follows another. A test shows the rule, and no return was timed. It still helps a checkpoint that it has to wait for.

## What stands in the way

| Target | Limit, reckoned for 200 GB | Why |
|---|---|---|
| 0.6 cores | About 0.8 with 30,000 pages, and 0.7 with none | The model's applying alone takes 0.36 to 0.40, and the real run's 0.5. Saving leaves takes 0.08 to 0.16 more. |
| Serves in 5 s | 5 to 8 s | The parents of the log's steps lie in 550 to 900 MB of the file. |
| In step in 10 s | No less than that, and the catch-up | Blind steps need the same parents. |

Not built:

| Way | Reckoned |
|---|---|
| Log each parent when it is first replaced, so that a start reads one run | 13 MB/s more, for 2.7 s of reads and about 4 of processor |
| Log only the places | The bytes of the table's first column, 3.5 to 4.4 s, but joining reads to save operations gives most of that back. |
| **Serve from the log while it is replayed** | The only way to 5 s with any interval. Log a hash and a patch for interior pages too, about 2.5 MB/s. A start indexes them by hash, and gives readers a tree whose pages are built and checked when they are asked for. The real replay runs behind it. The node must then serve before its store has opened, and a patch may not hold places, since the cleaner's moves are not logged. |

## With one pass from record to record

[That design](page-costs.md#4-one-pass-for-bodies-and-steps-alike) writes a leaf's record during the step. It removes the search for a patch (45 thousandths above), the saving of pending leaves (80 to 160), and the log's copy of the patches (15).
It is what can reach 0.6. Nothing here is in its way, as no format changed. Three things bear on it:

- It must append through `PageSink`, which is where the caches forget a place.
- It replaces a record for each change, not for each checkpoint, so the rings' gaps matter more.
- A replay must still read no leaf. So the log needs each leaf's hash, and either its patch, or its new place once that is synced. Parents are as before, and so is what a start reads.
