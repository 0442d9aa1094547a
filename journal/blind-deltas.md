# Blind deltas: minutes of commits without reading a leaf

## The problem

At 200 GB a follower that had been off for five minutes was in step after 128 s. Its delta had only 56 MB, but it read 10.7 GB of old leaves to apply it. After six hours away it took 379 s, of which
100 were blind steps: they read nothing, but carry 60 bytes for every change of a leaf. The targets are 30 s and 270 s. [The profile](at-200-gb.md) has both runs.

A prototype showed the way: send each changed leaf once, as its hash and one patch. It diffed two held trees, which took the primary 55 s and is possible only while it still has the base.

All figures here are from `blind_measure` unless they say otherwise, one run each, on a machine with a load average of 100. They are bytes, counts and processor seconds, which that does not blur much.
The scale is a fiftieth of the field case: 4,000 MB, and 2,560 steps of 36 commits. That model is 12 to 16% heavier than the real one, by the ordinary delta's pages and bytes. Its steps are tiny, so their own
bytes are inflated.

## How to join without the base's tree

| Option | Verdict |
|---|---|
| **Spans on a grid,** joined from the steps alone: 8 s, a minute, five minutes | The first design, not built. See below. |
| **An ordinary delta whose encoder asks kept patches for each leaf** | Chosen. |

A span that ends at an old version cannot look at any tree. So the kept steps would have to describe the pages above the leaves too, in a form that can be joined, and whole large values. One gap in the steps
would break every span across it. And a follower that is not on the grid needs blind steps to get there, so those would have to be kept for ten minutes as well.

The chosen way always ends at the head, whose tree is at hand. The encoder walks the changed parents as ever, and they give each leaf's bounds, birth and hash. So only the patch need be kept, under the leaf's low bound
and birth, with the same for the leaf that it was made from. Joining is a walk back along that chain, with one look-up for each change.

- Splits and merges need nothing special: the chain just leads to another key.
- A leaf whose chain breaks goes as in any delta. That covers gaps, large values, a restart, a takeover, a damaged file and a full disk, all by one rule.
- The result is a body, so spools, relays' copies, the inbox, resuming and staging did not change.

The price is that the primary reads the changed parents, a twentieth of the pages, and holds a version for some seconds.

It also has fewer bytes than any ladder:

| MB | `freight` | `manifests` | `uniform`, 500 MB | `churn`, 500 MB |
|---|---:|---:|---:|---:|
| Blind steps | 12.13 | 17.56 | 2.26 | 5.82 |
| Spans of 8 s | 5.81 | 8.43 | 2.01 | 4.49 |
| Spans of a minute | 4.25 | 6.31 | 1.96 | 4.22 |
| **One join** | **3.04** | **4.77** | **1.92** | **3.91** |
| An ordinary delta | 1.28 | 4.04 | 1.71 | 1.37 |

An arbitrary five minutes seldom holds an aligned span of five, so a ladder would cost about what the row of a minute says: 40% more on `freight`. On irregular or random data the blind delta is hardly larger than the ordinary one.

## What it costs

| Ordinary, then blind | `freight` | `manifests` | `uniform` | `churn` |
|---|---:|---:|---:|---:|
| Pages | 42,576 | 42,695 | 14,567 | 48,247 |
| Pages that the follower read | 41,632; **1,762** | 41,247; **2,196** | 15,051; **2,771** | 51,723; **6,031** |
| Its seconds to unpack and stage | 1.38; **0.33** | 2.03; **0.45** | 0.64; **0.16** | 2.02; **0.51** |
| The source's seconds, with all its pages cached | 0.13; 0.24 | 0.33; 0.37 | 0.03; 0.06 | 0.12; 0.24 |
| MB kept by the primary | 5.84 | 8.24 | 1.77 | 3.31 |

So five minutes of `freight` at 200 GB reckon to 130 to 150 MB, 16 core-seconds on the follower and 12 on the primary. An ordinary delta took the primary 65 there, since its leaves are not all cached.
Keeping ten minutes reckons to 580 MB of files, and 0.02 cores to sort and compress them. The patches themselves were already made for blind steps.

The primary makes them while any follower that takes patches has been heard of in the last ten minutes. For a lone follower that is switched off, it so goes on making steps for ten minutes, at the cost that it had anyway.

## Many followers

A patch fits one exact state of a leaf, so the first version served one base. The primary's work then grows with the fleet.

| Option | Verdict |
|---|---|
| Blind steps up to a common base | Not built. It keeps ten minutes of steps on the primary, and a way to fetch them through relays. |
| Send the leaves that changed within the range of bases whole | Not built. They are 5% for a range of 8 s, and take 4 KB each on random data. |
| **One patch for all after the range, and each step's own within it** | Chosen. The follower joins the ones after its version. |

The first follower of its age gets an exact delta. Later ones get one for a cell of a fixed grid, an eighth to a quarter as wide as they are late. With bases scattered from 30 s to 5 minutes back, all at once:

| Followers | Blind deltas made | The primary's seconds | Times 50 | Bytes for each, over an exact one |
|---:|---:|---:|---:|---:|
| 1 | 1 | 0.05, for a late base; 0.24 from the oldest | 12 at most | 1.00 |
| 10 | 9 | 1.47 | 74 | 1.06 |
| 100 | 15 | 1.89 | 95 | 1.11 |

That is about the most for any number, since there are only about six cells for each doubling of the age. A stored one serves until it misses a third of the way, so a steady flood of every age reckons to 3 or 4 cores,
which the turns of the encoders cap anyway. A relay copies each once. Followers that return one at a time, minutes apart, each get their own.

## Landing it

| Option | Verdict |
|---|---|
| In memory, as pending leaves | Only for those that fit the log. The prototype needed 2.3 GiB for five minutes. |
| **Staged, with each patch stacked on the stored leaf** | Chosen. Memory is as for any body, and it resumes. |

Finishing a staged tree read the stored patch of every replaced leaf, just to count its records. A stacked leaf now takes over that count, as in a checkpoint. Only the second half of a split is traced.

A leaf with over 1,000 bytes of patch could not be stacked, and goes whole. Those are 2.5% of the leaves and 9% of the bytes. The limit was not tuned.

The cache's warm-up read 1.45 GB in one run at 20 GB, beside a delta that needed a fraction of that. It now rests while chunks wait to be staged. That change was not timed on its own.

The inbox held one body, so the link would stand while the long body was finished. The next one now waits in a file of its own.

## Packing

I expected to save 23% by leaving out the instructions of patched leaves. But most of a patch's new bytes had been packed as places in those very instructions, so the two cancel.

| kB of `freight`, then `manifests` | |
|---|---:|
| Hashes | 1,279; 1,243 |
| Parents, and whole leaves | 289; 1,172 |
| Births | 82; 80 |
| The numbers of the pieces, by an adaptive model | 354; 412 |
| New bytes: zstd 3 | 1,040; 1,937 |
| In one text for each length: zstd 3, 9 and 15 | 982, 937, 899; 1,903, 1,760, 1,708 |
| By one adaptive context; by two that are mixed; by three | 831, 730, 705; 1,666, 1,349, 1,331 |

The adaptive rows are the entropies of models, and no coder was built. Two contexts would save 8% of the delta, or 11% on `manifests`, for about 10 core-seconds more at each end at 200 GB. The follower has two cores,
and needs 16 of its 50 already. So it has fixed histograms chosen by the piece before, and zstd 6 by length, which come within 3% of the same rows here.

## On the real programs

The first runs have 18 GB, with the rate, the link and the follower's disk cut to the same 9%, so that seconds compare. Processor time is not cut, and so counts for too little.
One run each, side by side on a loaded machine:

```sh
tidemark bench real-size --size-mb 18000 --rate 1350 --link 4.5/100,loss:1 --disk-iops 270 --disk-mb-s 11 --parts return,cold --warm 20 --lead-in 20 --hold 10 --off 300
```

| | 0.5.0 at 200 GB | 0.5.0 here | Blind deltas here | Target |
|---|---:|---:|---:|---:|
| In step after six hours, s | 379 | 388 | **284** | 270 |
| MB sent | | 202 | 148 | |
| In step after a loss of power, s | 128 | 90 | **47** | 30 |
| Seconds that it was off | 300 | 304 | 342 | |
| MB sent | | 19.4 | 19.4 | |
| MB that the follower read | | 911 | 417 | |
| Its clients' reads meanwhile, p99 in ms | | 806 | 100 | |

No answer was wrong, of 177,486. The follower took 40 MiB beyond its cache, and the primary 88.

Both targets are missed.

- After six hours the link is full throughout. The long body takes 253 s of it, and its tail 26 s, at 40 bytes for a commit. Only fewer bytes can help.
- After the loss of power, 6 s went on the log, 29 s on the link and 12 s on the last short stretch. The large blind delta was applied 0.3 s after its last byte. It had 32 bytes for a commit, which makes 146 MB for five minutes at 200 GB.
  The last stretch needs about 3 s of the link, but the disk ran at its limit. The likely cause is the warm-up, which starts again once nothing is being staged.

## At 200 GB

One run of `bench real-size`, at 7853dd15, and so before the changes that the later sections describe.

| Seconds | 0.5.0 | Blind deltas | Target | Where the time went |
|---|---:|---:|---:|---|
| In step after six hours | 379 | 289 | 270 | The link needs 238 for the long body, and 266 for all bytes. The follower's two cores were full throughout. |
| After five minutes off | 128 | 38.8 | 30 | 6.4 on the log, 24.5 on the link, 4.3 to finish staging, 3.6 for the rest |
| After a kill: serves, in step | 8, 20 | 5.1, 8.7 | 5, 10 | After the log, the warm-up had the whole disk for 1.2 s while the first steps waited. |
| After a power loss: serves, in step | | 8.3, 16.3 | 5, 10 | After the log it was over 8 s late, so it got a staged blind delta, which needs a checkpoint first. |

The replay is bound by the disk's bytes when the system's cache is cold: 757 MB in 12,400 reads after five minutes off.

## Receiving during the replay

| Option | Verdict |
|---|---|
| A small client that fills the inbox before the node opens | Not built. It would repeat the dialling, the redirects and the checks of trust, and cost a second link. |
| Opening the store in the background, with the server answering `LOADING` | Not built. A store that cannot open would no longer fail the start. |
| **Starting the uplink once the log has been read, with the applier held** | Chosen. The start still returns only after the replay. |

The greeting needs less than I had thought: the id from the witness, a nonce, and the last step's header. It reports the checkpoint's version as held, since commits may wait for followers.
The voucher comes meanwhile too, which saves three round trips before it serves. And it is less late when it asks, so after a power loss it should mostly get steps, and need no checkpoint. For that reason the 8 s stay.

The warm-up's first rest held only while a chunk was being applied, which on a full link is a fraction of the time. It now lasts until steps stop gaining. Resting until the state is `in_step` would never warm a follower that needs the cache to get there.

These runs have the 9% link and disk of above, and 100 s off. There is one of each, on a loaded machine. Both changes are in them together, and so are others of the same day.

| Serves, in step, s | 2 GB, before | After | 8 GB, before | After |
|---|---:|---:|---:|---:|
| After 100 s off | 1.4, 12.4 | 1.0, 11.2 | 3.5, 16.6 | 2.2, 13.6 |
| Clients' reads meanwhile, p99 in ms | 171 | 70 | 182 | 191 |
| After a kill | 0.9, 1.0 | 0.6, 0.8 | 2.3, 5.0 | 3.3, 5.6 |
| After a power loss | 1.7, 4.2 | 1.1, 3.3 | 4.3, 6.5 | 4.8, 5.0 |

At 8 GB the restarts waited for a shared disk while they did next to no I/O, so those two rows say little.

At 200 GB the link would start about 5.5 s sooner, so five minutes off reckon to 33 s. That has not been run.

## Beside 0.5.0

A first reading had a cold follower of 0.5.0 take 47 s under this code, against 1 s for a new one. But it takes as long under a primary of 0.5.0. The real harm was elsewhere: behind a body that is over 20 s on the link.
There I had dropped the steps' patches, and the rule that prefers such steps to a second delta. Both are back, for wherever no blind delta can go.

| A follower of 0.5.0 is in step after, s | Primary of 0.5.0 | 7853dd15 | Now |
|---|---:|---:|---:|
| `cold_follower_stays_behind`, on a fast link | 49 | 50 | |
| A delta of 43 MB at 1.2 MB/s, with 2,000 changes a second | 44.9 | 63.8 | 45.1 |
| The pages that it read for that | 36,756 | 97,473 | 37,496 |

## A disk that is too small

| How to know early | Verdict |
|---|---|
| From the staged bytes and the share of the keys that have passed | It needs no frame, but new keys come last, and so would the news. |
| The pages of the delta, times the usual record | 42 GB of changed pages once took 1.5 GB, as patches. That would stop followers that have room. |
| **A sample on the source, which counts only the leaves that are mostly new** | Chosen. It errs low, and then the disk fills as before. |

With disks of 100 MB and a delta of 60, the follower was told after 8 MB. The frames are apart from the planner, and a follower with room for a second copy sends none.

One that serves nothing erases its version and takes a snapshot, [if two other nodes have it](second-reading-of-the-followers-side.md). Freeing the base's pages as the delta passes them would keep the delta's few bytes. But a crash would then leave neither version, and the store has no such state.
So on a thin link the price is hours, against waiting for an operator.

## What failed

- Pending leaves that threads had made in parts of a draft were freed with the part. No step had ever used both.
- A patched leaf was first handed to a thread as a branch, though its opening also closes it.
- Moving the next body's file over `inbox` made the guard of the directory stop all writes, as if someone had replaced that file. The simulator has no such guard, and five fault scripts found it.
- That file was also left behind by a start, which removes only what is named like a spool.
- An estimate near the limit stopped a body and then let it go on, so that the state flapped. Once it has stopped one, the whole estimate must fit.
- Only one simulated seed in ten made a blind delta at all. `simulate returns` makes two for each seed, and strikes about four returns with a fault. It has found nothing in 210 seeds.

## Open

- Finishing the staged tree took 4.3 s at 200 GB, at 2,300 reads a second. It was not traced.
- A relay does not receive during its replay. The simulator's random runs never let time pass during one; `tests/fleet/head_start_test.cpp` does.
- The leaves whose stacks are full are now read ahead, which was not timed. Staging stacks patches even when the disk is short.
- An encoder's blocks count in the budget only from the end of its first chunk.
- If the source loses a blind delta that was partly sent, the rest is an ordinary one.
- Behind a relay, a follower whose version lies inside a step refuses a shared blind delta, and that body is wasted.
