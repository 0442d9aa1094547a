# Scattered changes, on a follower with little memory

## The problem

On every workload, a follower whose link carries the steps is to get in step sooner than a compressed log would bring it. `counters` and `uniform` change 15,000 random leaves a second, and `dispatch` about 60,000.
The field case's disk does 3,000 reads. So these followers must stay [blind](blind-steps.md) for good, which had never been run.

The log's time below is computed: its bytes over what the live log leaves of 6 MB/s, with no time for applying. With [everything in memory](figures-of-0.4.0.md#other-workloads-and-requests), `dispatch` takes 6.1 s against 45,
and `counters` 8.1 against 11. `uniform` and `churn` are level with their logs. **In the field case the target is missed on all three.**

## Method

    tidemark bench field --workload W --size-mb 1000 --follow 0.3 --restart-gap 0 --dir /dev/shm \
      --roomy-primary --primary-option=--cache-mb=3000

The follower has a cache of 40 MB. The primary is not capped, which departs from the case: with 80 MB it had loaded a fifth of `counters` after a minute, and would have been what was measured.
The follower's status and its device's counts were read every second. Except under [Results](#results), each figure is one run on four cores of a machine at a load average of 100 to 130. Trust the counts more than the times.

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

## Results

At 31061ae4 on a quiet machine, with seeds 9441 to 9443 and `--hold 30 --give-up 90`. No answer was wrong.

| | In step after, s | The log, s | Meanwhile |
|---|---|---:|---|
| `counters` | 23.0, 22.5, 23.5 | 11 | 52 MB |
| `dispatch` | Not within 90, in three runs | 45 | A lag of 1.4 to 1.6 s at the median, and 5.4 to 6.9 at p99; 2,500 to 2,900 reads a second |
| `uniform` | Not within 90, in one run | 51 | A lag of 2.5 s at the median by the end; 2,950 reads a second |

[Single runs before blind steps](the-long-body.md#left) got in step after 70 to 97 s, but their capped primary could not keep up its load. So the two are not comparable, and I do not know how deltas alone would do at the full rate.

## The limit: the disk's operations

**A blind step only puts its read off.** The checkpoint must read the leaf's stored patch, to join the new one to it. That is free while the patches fit in memory. `uniform` followed at 0.4 cores for the first 20 s after its snapshot,
and then reached the disk's limit, with no cleaning and under 200 pages loaded a second. After a shift, with the limit lifted, it took 12,000 to 15,000 reads a second for 15,000 to 30,000 commits.
That these are the patches is an inference from those counts.

**The cleaner reads too.** It reads each patch to learn where the record below it lies, and then the leaves that it moves, one at a time. `dispatch` made 600 reads a second between passes, and 2,000 to 3,000 during one.

A larger database should be no better, since its patches grow as its cache does. Before these changes, `counters` at 3,000 MB was 74 s behind at the end, and took 3,400 to 5,600 reads a second once the limit was lifted. Nothing larger was run.

What would remove the limit is a checkpoint that adds patches without reading, and a sweep in key order that folds them in. Each checkpoint's patches are sorted, so that sweep would read long runs.
It changes the format, and a client's read would cost one operation for each patch. It was not built. Until then such a load needs a faster disk, or a cache that holds what it changes.

`counters` loses to its log for another reason. A shift changes every leaf, and staging 300,000 takes about 12 s of processor time, which is 6 s on two cores at best. The commits of that time follow.
