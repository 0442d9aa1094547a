# Scattered changes, on a follower with little memory

## The problem

On every workload, a follower whose link carries the steps is to get in step sooner than a compressed log would bring it. `counters` and `uniform` change 15,000 random leaves a second, and `dispatch` about 60,000.
The field case's disk does 3,000 reads. So these followers must stay [blind](blind-steps.md) for good, which had never been run.

The log's time below is computed: its bytes over what the live log leaves of 6 MB/s, with no time for applying. With [everything in memory](figures-of-0.4.0.md#other-workloads-and-requests), `dispatch` takes 6.1 s against 45,
and `counters` 8.1 against 11. `uniform` and `churn` are level with their logs. **In the field case `dispatch` now beats its log, `uniform` is level with it in bytes, and `counters` takes a quarter longer:** see [Stacks](#stacks).

## Method

    tidemark bench field --workload W --size-mb 1000 --follow 0.3 --restart-gap 0 --dir /dev/shm \
      --roomy-primary --primary-option=--cache-mb=3000

The follower has a cache of 40 MB. The primary is not capped, which departs from the case: with 80 MB it had loaded a fifth of `counters` after a minute, and would have been what was measured.
The follower's status and its device's counts were read every second. Except in the results, each figure is one run on four cores of a machine at a load average of 100 to 130. Trust the counts more than the times.

## What was in the way

**Reads that nobody had asked for.** After each snapshot or body, `counters` held the disk at 2,900 reads a second while the follower loaded few pages: for 13 s at 1,000 MB, and over 35 s at 3,000.
I first blamed the warm-up. But a checkpoint tries each patched leaf's record with `RWF_NOWAIT`, and a miss starts the read: of 100 such calls none succeeded, and a second later all did. 6d3522ff ended that.

**Large steps were staged, although they had patches.** Each leaf counted as a whole page against the limit for a step, which is 5,000 pages in that cache. Most of `dispatch`'s steps were beyond that, so they read all their leaves.
So did those of `counters` whenever the primary had stalled.

**A checkpoint for each step.** Records had 70% of the cache, which left 12 MB for pages. Random keys share few parents, so a step fills 6 MB with those alone. Applying and saving took turns, on one core.

| Each added to those above | `counters`: commits/s when late | Its checkpoints a second, and cores | `dispatch`: steps that are blind | Its commits/s when late |
|---|---:|---:|---:|---:|
| a82519a9 | 5,000 in those first seconds, then 14,000 to 22,000 | 7, 0.8 | Hardly any | 5,000 to 9,000 |
| No such reads (6d3522ff) | 11,000 to 21,000 | 6, 0.8 | | |
| **A pending leaf counts as an eighth of a page** (cf031690) | | | Nearly all | 22,000, or 7,000 to 13,000 while it cleans |
| **Pages keep room for four such steps, up to 32 MiB** (12772cf6) | 34,000 to 45,000, or 4,000 to 25,000 while it cleans | 1.5, 0.5 | | Not told from the noise |

The last change affects only caches under 107 MiB, and only once they have applied a large blind step. `freight` lost nothing by the two: side by side it returned in 6.9 s before and 4.9 s after, and then made 258 and 270 reads a second.

| Not chosen | Why |
|---|---|
| Counting pending leaves so in a run of steps too | Not built. Longer runs would save some hashing, but would take memory just when a follower is nearest its cap. |
| A fifth of the cache for records, always | As a switch, which was not committed, it did as well on `counters`. But `freight` at 12,000 MB [lags with even 60%](blind-steps.md#on-the-real-programs). |
| Giving up the records while the follower is blind | Not built. Without them no trial of ordinary steps could succeed, so `freight` would stay blind too. |

## Results without stacks

At 31061ae4 on a quiet machine, with seeds 9441 to 9443 and `--hold 30 --give-up 90`. No answer was wrong.

| | In step after, s | The log, s | Meanwhile |
|---|---|---:|---|
| `counters` | 23.0, 22.5, 23.5 | 11 | 52 MB |
| `dispatch` | Not within 90, in three runs | 45 | A lag of 1.4 to 1.6 s at the median, and 5.4 to 6.9 at p99; 2,500 to 2,900 reads a second |
| `uniform` | Not within 90, in one run | 51 | A lag of 2.5 s at the median by the end; 2,950 reads a second |

[Single runs before blind steps](the-long-body.md#left) got in step after 70 to 97 s, but their capped primary could not keep up its load. So the two are not comparable, and I do not know how deltas alone would do at the full rate.

## The next limit: the disk's operations

**A blind step only puts its read off.** The checkpoint must read the leaf's stored patch, to join the new one to it. That is free while the patches fit in memory. `uniform` followed at 0.4 cores for the first 20 s after its snapshot,
and then reached the disk's limit, with no cleaning and under 200 pages loaded a second. After a shift, with the limit lifted, it took 12,000 to 15,000 reads a second for 15,000 to 30,000 commits.
That these are the patches is an inference from those counts.

**The cleaner reads too.** It reads each patch to learn where the record below it lies, and then the leaves that it moves, one at a time. `dispatch` made 600 reads a second between passes, and 2,000 to 3,000 during one.

A larger database should be no better, since its patches grow as its cache does. Before these changes, `counters` at 3,000 MB was 74 s behind at the end, and took 3,400 to 5,600 reads a second once the limit was lifted. Nothing larger was run.

## Whose reads they were

A probe, which was not committed, took a stack trace for one in seven of the reads and hints that missed the system's cache. These are single runs of ee2f5931 on a busy machine, in misses a second over ten seconds after the body.

| | `counters` | `dispatch` | `uniform`, 600 MB |
|---|---:|---:|---:|
| The checkpoint, for the stored patches | 200 | 2,300 | 1,900 |
| The same patches again, to count them as dropped | | 550 | 950 |
| The cleaner, and the checkpoint for leaves in its victims, one at a time | 2,200 | 120 | |
| Trials of ordinary steps, in another ten seconds | 1,000 | 950 | |

So the inference held for two shapes, and each had more in its way.

## Stacks

| Option | Verdict |
|---|---|
| Reading each patch once, in the order of the file | Reckoned only. A checkpoint of `uniform` wants every thirtieth patch, so it reads either singly or all of them: hundreds of MB a second. |
| One bit, for a chain of three records | Reckoned only. Two changes then cost two reads, as before. Only a walk in key order makes reads cheaper, and it needs time to come round. |
| The height kept in memory, for each segment | Not built. No format changes, but each height needs segments of its own, and a restart forgets. |
| **The height in spare bits of the record's size, and the cleaner folds** | Chosen. [The format](../docs/internals/format.md#stacks) has the rules. Only a leaf that was changed blind is stacked, and only once a checkpoint has been pressed, so a warm follower never does it. |

A stack may hide a record in one of the cleaner's victims. So the cleaner rests while such a checkpoint runs, and then gets half of that time. It also names the pending leaves that it could not move, and those are not stacked.

Single runs on a busy machine, each with the changes above it. Those that share a row were not measured apart. `uniform` had 600 MB, with the memory of 1,000.

| Change | Gain |
|---|---|
| Stacks. The cleaner asks for a step's records together. A step that is too large for a trial goes blind, where it used to be staged. | `uniform` works off its tail at 40,000 commits a second, which is its link's speed, and then loses step in trials. `counters` takes 15.3 s for 19.8, by the cleaner's reads: 35 kB each for 10. `dispatch` no longer stands for 2 s, but still loses step. |
| No trials while checkpoints stack and most changes are too far apart for the cache. The cleaner keeps the chains that it has read for the count. Its turn is a time, where it had been all the steps that it had missed. | `uniform` is in step after 35 s, and stays for the 80 s of the run. |
| The scrub counts its reads of pending leaves, and shares them | `dispatch` makes 300 to 1,700 reads a second, where it had 3,000 for 20 s on end. |

The scrub was a surprise. It reads past the system's cache, so the probe missed it, and I first blamed the cleaner.

### Results

**One run each,** with seed 9511, `--follow 0.05 --lead-in 1`, five side by side on a quiet machine of 32 cores. The code was 0b372722 with the changes of 3335eae0. None of the three shapes gave a wrong answer.

| | In step after, s | Before | The log | Floor | Held for, s; lag p99 | Then: reads/s, MB/s read and written, cores |
|---|---:|---:|---:|---:|---|---|
| `counters` | 13.6 | 23 | 11 | 8 | 10; 0.75 | 1,450, 23, 11, 0.81 |
| `dispatch` | 9.7 | Over 90 | 45 | 7 | 100; 1.08 | 2,100, 38, 15, 0.94 |
| `uniform` | 55.7 | Over 90 | 51 | 50 | 60; 0.67 | 2,770, 61, 36, 1.05 |

`freight` at 4,000 MB, with 2,400 operations and 60 MB/s, took 8.09 s beside 8.04 without these changes. Before it left, it made 819 reads a second for 829. Both runs were ended before the final check of answers.

The floors are computed, for a link of 6 MB/s and a lag of 2 s.

| | The body | Blind steps | What binds |
|---|---|---|---|
| `counters` | 37 MB. Its 300,000 leaves take 6 s of both cores, and 2.6 s of the disk. | 0.7 MB/s; 43,000 commits a second at most | Link and cores alike, and then the cores |
| `dispatch` | 24 MB | 3.5 MB/s | The link |
| `uniform` | 191 MB | 2.3 MB/s, where the log has 1.9 | The link |

### What stays missed

- **`uniform` is bound by its link,** which carried 5.6 MB/s. It took 313.8 MB, and the log would have taken 310.5 by then. Its values are noise, and a shift overwrites few of them twice. What the body saves, the tail's hashes spend.
  Afterwards its disk has little to spare.
- **`counters` is bound by staging,** which writes nearly nine leaves in ten whole, and leaves the cleaner the rest to move. Trying a patch where a third of a leaf's cells are new, and not an eighth, gave **10.8 s**,
  and a peak directory of 526 MB for 686. That is `kWithRecordCache{33, 33}` in `staged_part.cpp`. It was left out, since it also changes how `freight` is staged, and that was not measured.
- Nothing above 1,000 MB was run with these shapes, and nothing for more than a few minutes. In a larger tree a pass follows more checkpoints' runs at once, so its reads will be shorter.
