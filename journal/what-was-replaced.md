# What blind deltas replaced, and what they did not

## The problem

`src/fleet` had 19,477 lines in 0.5.0 and was to end smaller. With the planner, blind deltas, relays that encode and judged sources it had 23,032. The design expected blind deltas to replace
backlogs of blind steps, second deltas and most of the weighing of steps against deltas, and one budget to replace the lanes. **The target is missed:** 263 lines went, and other work added more meanwhile.

## How I looked

One build had a switch for each of thirteen mechanisms. With all of them off I ran the 522 tests of `tests/fleet`, 146 scenarios of the simulator, and 44 fault scripts on transfers. I matched the failures
to the mechanisms by reading, and did not run each switch alone.

| Mechanism | Lines, about | With it off | Verdict |
|---|---:|---|---|
| A relay makes a step of a short delta | 65 | A ship gets a second delta after a restart of the primary. | **Deleted** |
| A follower's measured speed weighs steps against a delta | 100 | Nothing fails. | **Deleted** |
| Steps behind a long body wait in a file | 95 | Only the tests of that file fail. | **Deleted** |
| A late follower that reads its disk has 4 s of steps queued | 10 | It is sent steps that no delta can replace. | Now part of `Flow` |
| Backlogs of blind steps | 35 | With a node of 0.5.0 on the way, a second delta: [64 s for 45](blind-deltas.md#beside-050). | Stays until 0.5.0 need not be fed |
| Bodies over gaps in the steps | 110 | Under small edits to long records, a follower is 78 s behind after 103 s. | Stays. Blind deltas serve only data that outgrows the cache. |
| The fast lane | 80 | With no room for spools, a depot waits over ten minutes behind slow links. | Stays |
| Caution after the disk took chunks back | 15 | Seven bodies for two | Stays |
| Steps that a relay only passes on | 25 | A full relay stops all below it. | Stays |
| A late relay sends bodies slowly | 15 | Its own test fails. | Stays |
| A lane's queue; room kept for spills; taking room from bodies that are ahead | 60 | Nothing fails. | Stay. Each is for a spent `--spool-mb`, which no new mechanism serves, so they lack tests and are not needless. |

## The three that went

**The step made of a delta** worked only for chunks in the older packing, so real deltas mostly passed it by. The stored body now leads over that gap, and a short one is not weighed.
That first failed: a body of one chunk that a relay had received was estimated at a thousand times its size, and so lost to any delta.

**The measured speed** [had gained nothing](gaps-in-the-steps.md#a-follower-that-loses-ground) while steps stayed blind, and such a follower now gets a blind delta. Its script has 100 s, and took 28 and 44 s without it, on a busy machine.
A follower with a slow disk that can take no patches now has only the fixed rule, of two pages of steps for one of a delta.

**The file of steps** [kept the link busy](a-depots-return.md#steps-in-a-file) while a long body was applied. What follows such a body is now a blind delta, which has a file of its own. These are runs of `bench real-size` at 2,500 MB,
side by side at a load average near 90, so only a large loss would show.

| Seconds from the body's end to being in step | With the file | Without |
|---|---:|---:|
| A disk of 50 MB/s | 0.5, 0.1 | 0.6, 0.8 |
| 12 MB/s and 250 operations a second | 1.7, 6.0 | 1.4, 5.4 |

Three tests of that file went with it. A fourth now checks that those steps stay within the window.

## One kind of transfer, and the refill

| Idea | Verdict |
|---|---|
| Steps as bodies | Not built. A slice's chain would need a file of its own, and 0.5.0 must still be sent steps. |
| `KeptPatches` within `PatchHistory` | Not built. One has signed frames by version, on any source. The other has unsigned runs by key, on the primary. They share no logic. |
| A member's refill through `Feed` and `FeedReceiver` | Not built. A rolling upgrade needs both ends of the refill of 0.5.0, which are 600 lines, so this would be a second path beside them. The receiver also drives a `Follower`, which a member is not. |
| A standby's mending through the primary's `Mender` | [Built](bugs/members_mend_starts_again.md), with the messages that 0.5.0 has. |

A search of `src` for names that nothing uses found two functions. `duplicates` lists 96 pairs, of which 90 share only a shape, as runs of constants and fields do. The other six are under ten lines each:
includes, overrides of one interface, two switches over one enum, two lists' timers, and a median in two packings that must be free to differ. None was merged.

## What is left

| Lines | 0.5.0 | Before | After |
|---|---:|---:|---:|
| Forwarded requests, and the meter that lets them pass | 265 | 1,312 | 1,319 |
| Keys, tokens and revocations | 530 | 923 | 923 |
| The planner | 0 | 1,217 | 1,378 |
| Steps | 1,331 | 1,158 | 1,004 |
| Leaf patches and blind deltas | 297 | 579 | 579 |
| Bodies: sending, copying and their budgets | 4,295 | 4,126 | 4,369 |
| Receiving | 1,597 | 1,667 | 1,714 |
| Slices | 1,266 | 1,352 | 1,374 |
| The tree, and finding a source | 1,739 | 2,090 | 2,179 |
| Status, lag and the list of followers | 2,327 | 2,613 | 2,645 |
| Repairs, promotions and histories | 1,965 | 1,970 | 1,970 |
| Paces and monthly budgets | 598 | 593 | 593 |
| Frames, links, and the source and uplink themselves | 3,267 | 3,432 | 3,435 |
| All | 19,477 | 23,032 | 23,482 |

Of the 4,005 more than in 0.5.0, 1,765 are forwarding, key rotation and status, which replace nothing. The rows that choose, keep and send transfers grew by 1,407, and the tree by 440.
The design counted on relays making all deltas, which would have ended shared floors and shared rests. [A relay that reads its disk is too slow](crowd-with-encoding-relays.md), so both ways stay.

## Known issues

| Issue | Now |
|---|---|
| `relay-memory` | [Only with a cache under 64 MiB](a-relays-memory.md#free-memory) |
| `relay-unsigned` | [Closed](bugs/nearly_full_relay_feeds_no_slice_without_the_primary.md) |
| `mend-starts-over` | [Closed](bugs/members_mend_starts_again.md) |
| `pace-forgotten` | [Only at the follower's own start](bugs/pace_is_forgotten_at_each_link.md) |
| A cold follower at 200 GB stays minutes behind | Removed. After five minutes off it was [in step in 38.8 s](blind-deltas-at-200-gb.md). |
| The primary's memory in a burst | Open. It now returns free memory as a relay does, but that has not run at 200 GB. |
| The transfer that never finishes | [Narrowed, and still open](outlasting-old-pages.md#more-edits-than-fit) |

A survey whose version had to go passed for one of an unreadable tree. Its part now runs again on the next version, up to three times in a row. The walk for large values had to learn to go on from the page that it failed to read.
