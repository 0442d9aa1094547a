# Cleaning: what to move, when, and what a short disk does

## The problem

The first cleaner ([stored-pages.md](stored-pages.md)) left four gaps, and a checker found a fifth.

| | Wanted | Was |
|---|---:|---:|
| Room after a week of `freight`, over the keys and values | 0.4 | 0.43 |
| A follower under uniform overwrites of noise: MB/s, and lag p99 | 30, in step | 62, 3.8 s |
| The smallest disk that such overwrites never fill, in copies | about 1, as in 0.1.0 | over 1.4 |
| Loading random keys, MB/s | 20, as in 0.1.0 | 7 |
| The file of a follower that stages every step | bounded | 1 GB for 122 MB needed |

## A stale patch could free a live segment

This came first, from cluster seed 35001089. Dropping a page reads its patch to learn which record it builds on, and only the record's checksum
covers that. The checksum was tied to the place. Segments are reused lowest first and patches have few sizes, so after a lost write an older patch
of the same place and size is quite likely. The count of the wrong segment then fell.

| Option | Verdict |
|---|---|
| Load the page when it is dropped, so that its hash checks the chain | A read and a hash for every dropped leaf |
| Seed the checksum with the page's hash | Every list of dropped pages grows, and a moved copy has the same hash and another base |
| **A salt for each filling of a segment** (1873692) | 4 bytes for each segment in the header. It covers every reader of records. |

The salts count up from a random number, since a crash forgets the last ones and replay then fills the same places again.

Seed 35015481 was the simulator's fault. A commit with a `SINCE` was rightly refused as unknown, and the unguarded commits drawn on top of it went through.

## Which segments, and what to write

`churn_measure DIR freight 1000 40 8 4`, the mean of the last two shifts, one run each. The switches are in 259b58d. All rows have the new pacing.

| | MB/s | Pages moved a second | Reads/s | Peak MB |
|---|---:|---:|---:|---:|
| As before: the sparsest first, and records copied as they are | 8.84 | 2,870 | 1,990 | 336 |
| A moved leaf takes in its patch, and patches are replaced up to a fifth of the leaf | 8.37 | 2,970 | 1,970 | 335 |
| Victims by decay, with those larger patches | 8.74 | 1,870 | 2,140 | 336 |
| Both | 8.20 | 1,600 | 1,880 | 331 |
| Both, and the patches of leaves in segments of their own | 8.09 | 1,230 | 1,920 | 335 |
| **Both, and the top of the tree in segments of its own** | **7.83** | **1,210** | **1,860** | **334** |

**Decay.** Take records that die at the rate λ, in segments that are emptied at the fill *u*. Moving them costs λ*u*/(1 − *u*), and they take the room
−ln *u*/(1 − *u*). Room is best spent when the ratio of the two derivatives is the same everywhere, so the cleaner takes the lowest λ/((1 − *u*)/*u* + ln *u*).
It measures λ for each segment since it first saw it, in memory only. The square root of λ moved a fifth more pages and wrote 1% less.

**I had thought that the waste lay among the leaves.** A dump by record size showed over a third of it in 43 segments that were 9% full: patches had shared them with the top
of the tree, which every checkpoint replaces. A third kind of segment, for the patches of parents, gained another 1%, and was left out.

**The cleaner now writes a merged leaf itself.** Before, it made an unsaved page, which took memory from the commits.

Smaller passes (ending at 0.85 of the allowed waste, not 0.75) saved 1% of the room for 2% more writes and 10% more reads, since each pass walks the tree.
A leaf that turns cold four times later changed nothing.

## A week

The tree itself grows from 0.225 to 0.28 of the keys and values, and its pages come to 1.2 times them. Varied stamps probably compress worse than a load's. After 25 shifts:

| Waste allowed | MB/s | Pages moved a second | Reads/s | Peak file |
|---|---:|---:|---:|---:|
| 45% | 8.08 | 1,140 | 2,090 | 0.43 |
| 20% | 9.12 | 2,730 | 2,190 | 0.36 |
| The old cleaner, at 45%, with a larger system cache | 9.57 | 3,370 | | 0.45 |

So one figure for all would make young data pay for old. The cleaner aims at a directory of 0.31 of the pages' size, with the waste between those two.

## Noise

`churn_measure DIR uniform 500 128 4000 5`, with 12% of waste allowed.

| | MB/s | Peak file / keys and values |
|---|---:|---:|
| The old rules | 58.8 | 1.55 |
| **One patch, replaced up to a fifth of the leaf; merging; decay** | **22.7** | **1.47** |
| The same with 25% of waste | 17.9 | 1.82 |
| Three patches in a row instead | 20.2 | 1.52 |

A patch of one 112-byte value was already too large to be replaced, so every second change wrote 4 KiB. Rewriting a growing patch *k* times costs *pk*²/2 against the
leaf's *W*, so it should stop near √(2*pW*): 1,000 bytes here, and 300 for `freight`. Three patches write a little less, and double the reads of a cold leaf.

## Pace

The old cleaner took a fixed share of each checkpoint, whatever the pass needed. Now each byte that leaves a victim earns the checkpoints the right to write some, so that
a pass ends when they have written half of what it frees. That one number serves three cases:

- **A late follower** lets the debt lapse, until there is 1.75 times the allowed waste.
- **A follower that stages one body after another** had never cleaned, since a staged tree pins the tip. It now pays its debt between two of them.
- **On a short disk** the checkpoint waits for the debt, and changes slow down through the usual limit on unsaved pages.

That was not enough. At 1.3 copies the disk still filled, for two reasons. Each pass closed its segments half empty, so a pass of one victim gained nothing.
And even the smallest checkpoints between two passes wrote more than a small pass freed. The cleaner now keeps its open segments, and changes wait outright when
fewer than six segments of room are left.

| 320 MB of noise on a disk of | 1.4 copies | 1.2 | 1.16 | 1.12 |
|---|---:|---:|---:|---:|
| Bytes written for each overwrite of 300 | 2,600 | 4,200 | 5,500 | It fills |

Patches made the tree itself 1.05 copies there, and [now stop](at-size.md#a-disk-that-is-nearly-full) on such a disk. Reusing single blocks, as 0.1.0 did, would need no room at all, but it is a second allocator that helps only noise.

**A pass beside a held snapshot takes room and frees none.** Two tests of full disks showed it, once passes went on longer. What snapshots keep now counts against the room that a pass may use.

## Loading random keys

`load --workload uniform --size-mb 1000 --dir /dev/shm`, on virtual machines with 8 cores. One run each, each row on top of the last. The steps before c3d720d were not committed apart.

| | MB/s | CPU s | GB written | Peak directory |
|---|---:|---:|---:|---:|
| 0.1.0, three runs | 18 to 21 | 189 to 204 | 30 | 1.68 to 1.79 |
| Before | 7 | 459 | 14.3 | 2.28 |
| The new cleaner and patches, with parents and dropped pages on the spare threads | 8 | 446 | 10.2 | 1.91 |
| Noise is seldom offered to zstd, with other changes to the codec and the cache | 9 | 426 | 10.4 | 1.92 |
| A writer that has helped a checkpoint wakes the upkeep thread | 10 | 408 | 10.4 | 1.89 |
| Loaders stay half a batch ahead, and threads wait less for the sink | 11 | 363 | 10.3 | 1.80 |
| **A whole batch, and longer steps of the cleaner** (cf74830), two runs | **11 to 12** | **371 to 376** | **10** | **1.85 to 1.88** |

The loaders had read for every queued commit, so their pages were gone when the editors came, who read them again. Checkpoint steps four times as long
gained nothing. Writing every leaf whole gave 13 MB/s in an earlier row's place, for 28 GB written and a peak of 2.5.

That left the load at 0.55 to 0.6 of 0.1.0's, with twice the processor time for a third of the writes. The checkpoint's thread was never idle: 63% in saving
pages, 27% in settling them, mostly waiting for the tip's lock, and 9% in cleaning. The writer was 30% busy. With `--size-mb 700 --cache-mb 512`, one run each:

| | MB/s |
|---|---:|
| Before | 15 |
| Settling takes a longer step after a long wait for the lock, and seven spare threads in place of four | 16 |
| That step, and **the editor makes the patch** while it has both pages, as a follower's step does (not committed) | 15 |
| That step, and the changes to [the writer](commit-pipeline.md#one-connection-that-pipelines) | 16 |
| **Also no search for a patch that could not be kept** (faaf0c8) | 17 |

I had expected most from the editor's patch. But the checkpoint's search only fell from 4.9 to 3.8% of the samples, probably because these leaves are full, so that
many an insert pools two or three of them. It would also have built on a record without reading it, and so without noticing rot. What remains is spread thinly: reading
the earlier records, the search, and the sink's lock. The [comparison with 0.1.0](0.1.0-against-0.2.0.md) has the final figures.

## The whole cases

`field --shifts 0 --restart-gap 0` on virtual machines with 8 cores, one run each.

| `--workload uniform --size-mb 2000 --memory-percent 0 --disk-iops 0` | The follower's MB/s | Lag p99, s | Its size | The primary's |
|---|---:|---:|---:|---:|
| 0.1.0, whose follower was never in step on that lossy link | | 107 | 1.51 | 1.48 |
| The new cleaner, on the store as it was | 23.0 | 4.7 | 1.70 | 1.41 |
| With patches made in the step and the new cache of records (308e5c3) | 19.9 | 0.67 | 1.65 | 1.47 |
| With less waste allowed to noise (near c3d720d) | 18.9 | 0.54 | 1.65 | 1.49 |
| With fewer free segments kept, and smaller passes (near cf74830) | 18.3 | 0.69 | 1.58 | 1.45 |
| The same over 2.5 shifts, not one | 20.9 | 0.71 | 1.45 | 1.39 |

The free segments that were kept for the next checkpoint had been reckoned with the records that its patches build on, which is several times too many.
A freshly seeded follower is larger for a while, probably because its leaves reach their seventh change together, and no segment is a victim until it is a fifth empty.
The primary's directory peaked at 2.7 in the last four runs, against 0.1.0's 1.85. That includes the spool of a whole snapshot, and was not taken apart.

After a week (`--size-mb 1000 --age 28`, near c3d720d) both nodes took 0.37 of the keys and values.

## A large cache swells the file

The [larger default cache](cheap-steps.md#memory-for-the-hot-pages) lost that gain, which showed only in the final runs. A checkpoint waited for 770 MB of pages in place of 256, and the
file holds its records beside those that they replace. `freight` hides this, since its records take a quarter of their pages.

So a checkpoint is now also due once its records would take 256 MiB, and an eighth of what is stored. Data that compresses reaches the limit on pages first, as before. One run each:

| Random overwrites, 2,000 MB | Commit | The follower's MB/s | Its size | The primary's |
|---|---|---:|---:|---:|
| A cache of 512 MiB | 62e5c7d | 21 | 1.40 | 1.39 |
| 1,536 MiB | 62e5c7d | 17 | 1.62 | 1.83 |
| **1,536 MiB, and due by its records** | 1142cbe | 19 | 1.42 | 1.48 |

The last run was on another, busy machine, and had restarts before its sizes were taken. The follower's directory was 1.51 a few seconds later, and the primary's 1.38.

I expected the rule to shrink a load of random keys too, and it did not: side by side, 1,000 MB left 2.45 times with it and 2.35 without, both at 22 MB/s. Probably a load outruns the
checkpoint, and fills the memory whenever that begins. Making it wait at the same bound was not built. With 512 MiB, which has that effect, such a load takes twice as long.

## A short disk at 200 GB

[At 200 GB](at-200-gb.md) all commits stopped for 17 to 26 s, again and again, with 6 to 8 GB free. The room had fallen below the waste, so the cleaner went before the checkpoints, and they could hold
only a few hundred MB unsaved. In a small tree that slows changes evenly. In a large one a pass walks for many seconds between victims, and a blocked writer even looks like an idle store, for
which the pass goes to its end.

Now changes wait only once the room is also under a quarter of the waste or 256 segments, and a finished checkpoint settles first. Until then the cleaner allows less waste and does not yield.
In `Cleaner.WorksBesideChanges…`, the most pages that were moved while one change waited:

| Steps of upkeep for each change | Settling first, alone | With the new threshold |
|---|---:|---:|
| 1 | 1,100 | 0 |
| 1/2 | 1,346 | 670 |
| 1/10 | 2,830, as with neither | 2,110 |

So settling first gains nothing at that size, and the threshold helps only where upkeep has time. Below the threshold the pauses remain. Pacing a pass by the keys that it has walked would even them out, and was not built.
