# A relay's memory

## The problem

The manual gives a follower 128 MiB beside its cache, and a relay no more. In a burst with four ships behind, the kernel [killed a relay](bugs/a_burst_with_ships_behind.md) under that cap.

Its pages kept to the cache of 256 MiB: their pool peaked at 270. The rest was heap, 44 MiB with its ships in step and 101 with them away. By the code, kept steps may take 32 MiB of that at this cache, and twice
that while they wait for a file, and leaf patches 16. Encoders' chunks, the relay's own late steps and free memory in the arenas add to it. No profile split the heap into those parts. Each part has a bound, but nothing made their sum fit.

| Option | Verdict |
|---|---|
| Advise more memory | No fix |
| Shrink each part | Not built. Steps and patches that are dropped sooner cost late followers a delta, and each size was chosen against another bug. |
| Charge the bytes to the cache as they come | Not built. The pool of pages returns memory only after a minute, and a burst takes seconds. |
| **Take a fixed part from a relay's cache at its start** | Kept: a third of what is over 64 MiB, and at most 96. Relays with a cache of 32 MiB had peaked at 60 beside it, so I guessed that small caches need give nothing. That was wrong. |

## The cost

A follower with `--fleet-listen` caches fewer pages, even if it feeds nobody: 192 MiB of 256, and 1,440 of 1,536. That was not timed.

The sum is still not enforced, and **a relay with a cache of 64 MiB is still killed** in a burst of values that do not pack. [The runs](large-runs-of-0.5.0.md) say what was tried.

## A second attempt

These are single runs on a very busy machine, with a cache of 64 MiB, `--spool-mb 16`, twelve ships and no cap. The kernel kills at 110 to 122 MiB beside the cache. The last two rows are of a shorter script.

| Build | Beside the cache while the ships are away, and as they return |
|---|---|
| Before | 263 under heaptrack, and not run further |
| [TLS state only for callers that speak](bugs/silent_callers_fill_a_relay.md). **Kept.** | 72, 185 |
| The same | 105, 178 |
| Also [leaner packing](bugs/large_values_take_a_primary_close_to_its_bound.md), which is kept. And, **not kept:** a quarter of the chunks' memory, 32 MiB for old versions, half the look-ahead of the unpacker, and malloc mapping from 256 KiB. | 85, 152 |

So the TLS state was what killed it while the ships were away, and the return kills it without that. Two things add up there:

- **Pages, 50 to 70 MiB beyond the cache.** Each transfer's target keeps what was unsaved when it began, up to 46 MiB here. With 16 MiB for spools it cannot be spilled. A target counts as a holder only after 5 s,
  and a lone holder is never ended, so old versions had 77 MiB under a budget of 32. The pool then keeps its peak for a minute.
- **Heap, 128 MiB at its peak.** The relay's own late body had 43: the inbox, its copy for the file, and the chunks unpacked ahead, both packed and raw. Ships' chunks had 56, and steps about 15.

I guessed that halving each part would do. It gained 26 MiB of the 60 that are needed, and each of those sizes guards against another bug, so none was landed.
What is left to try is one budget for all of them, in which a relay begins no new target while the old ones hold their share. [A part of that](one-planner.md#the-budget) has been built since.

The script's control compared roots before the restarted primary had sealed a version. It now waits until every node shows one.

## A profile of the return

With one budget, and relays that make their own deltas, the script still kills the relay: it is 106 MiB beyond its cache while the ships are away, and dies as the first returns. With no cap it reaches 185.
This is its heap at the peak, by heaptrack, in one run. The record cache's 64 MiB of mostly untouched mappings are left out.

| | MiB | In the budget |
|---|---:|---|
| Frames that are arriving | 17 | No |
| Its own chunks, unpacked ahead and as they came | 33 | No |
| Ships' packed chunks | 14 | Yes |
| The encoders' buffers and leaves, and chunks that are being made | 26 | Only the last |
| Steps, pieces and all else | 30 | Partly |

Beside those, glibc kept 40 to 70 MiB free between them, and six or seven targets kept the pages at up to 96 MiB, in a cache of 64. So the budget covers about a sixth of what is over.
The next things to try are one target at a time on a relay, resting every encoder that waits for its link, and a smaller look-ahead for a relay's own body.

## Free memory

`STATUS MEMORY`, read five times a second through the script, showed that much of the peak was not in use. The heap had up to 104 MiB free, and was trimmed only every 10 s. The pool of pages went to 135 MiB for
some seconds, and kept that for a minute. I had been shrinking what was in use. These are single runs with no cap, on a busy machine, so the burst had from 7,900 to 14,100 commits.

| Build | The relay's peak beside its cache, MiB | The primary's |
|---|---:|---:|
| Before | 214 | 145 |
| Both are trimmed twice a second, and malloc maps from 128 KiB | 127 | 96 |
| Also chunks of 256 KiB, half the budget for transfers, and a quarter of the unpacker's look-ahead | 120 | 98 |
| Also 24 MiB for old versions, with no allowance for brief ones | 108 | 97 |

The first change has most of the gain, but it costs page faults, and a ship's processor is the limit of a return. So only a node that feeds others makes it, and only while it is 48 MiB beyond its cache, or a primary 256.
That cost was not timed. The other two were not kept, since each size guards against another bug. In their place a relay with a small cache sets 24 MiB of it aside.

With both, the script passed four runs of four under its caps, at 82, 86, 102 and 103 MiB. The highest had the most commits, 11,700, so the margin on an idle machine is smaller.
In `burst_with_followers_behind_swells_the_nodes` the relay went from 98 MiB to 52, and the primary stayed at 121.

**With a cache of 32 MiB the relay is still killed,** as the ships return, so `relay-memory` stays for that. It has nothing to set aside. I tried chunks of 256 KiB there, with a quarter of the memory for old versions while it is
48 MiB beyond its cache. It died at the same point of the script, in one run, and neither was kept.
