# The planner's targets

[The planner](one-planner.md) was to make sources grow with the fleet. This entry sets each target and demand of that work beside what was measured. **Bold is a miss.** A figure is one run unless it has a range.

## The seven cases

| Case | 0.5.0 | Target | Now | Evidence |
|---|---:|---|---|---|
| Eight ships on scattered bases, at 30 GB with capped disks | 106 s | Each within 1.25 times its own link's time, plus 15 s | The slowest took 37.5, 69.4 and 53.5 s in three runs. **Three, eight and seven ships missed their bounds.** | [The first](bodies-for-a-crowd.md#at-30-gb-again), and [two later](bodies-for-a-crowd.md#two-more-runs) |
| The same, with a relay and the primary lost | 94 s | 5 s more | 45.9, 47.6 and 67.5 s. **Most ships missed in each.** | The same |
| Ships return one by one, after ten minutes to a week | A body from the primary for each | The same bound, and the primary's work does not grow | Met at 100 MB where relays hold their data. **Not shown where they read their disks.** | [Below](#ships-that-return-one-by-one) |
| 250 of 1,000 followers return, at 2 GB | 8.0 s | 5.5 s | **8.4 s.** The median ship took 5.1. | [A thousand followers](full-fleet.md#the-second-run-aefd60bb) |
| The same, with the primary and a tenth of the relays lost | 12.0 s | 7 s, with no bytes thrown away | **18.3 s.** The median took 5.3, for 8.2 in 0.5.0. No ship started over, but one that moves **loses its unfinished chunk.** | The same |
| A relay sends a tenth of the rate of change | Its ships never leave | In step elsewhere within 15 s | 5.5 s | [Judging a source](judging-a-source.md#figures) |
| The primary's thread for the fleet, as 2,500 of 10,000 return | 19 s, extrapolated | Under 0.5 s | 0.36 to 0.38 s, with models for followers. Real ships ask for more vouchers, which **reckons to 0.6.** | [Placing ten thousand](placing-ten-thousand.md), and three runs since |

| Throughout, in the first of those runs at 30 GB | Target | At 1,000 followers: calm; with losses | At 30 GB: calm; with losses |
|---|---|---|---|
| Commits' p99, over that at rest | 2 | **2.05; 43** | 1.4; **133** |
| A relay's reads' p99, ms | 30 | 26.6; **96,** which I put down to the driver | 16.5; 24.8 |
| Other followers out of step | None | None; **224 of 675,** for up to 1.2 s | None; **both relays,** for 0.7 s |

A takeover pauses commits for about a second, and a relay's followers wait out 1.5 s of silence before they look for another source. So no return with those losses can meet the first row or the last.

## What was to be built

| Part | Demand | State |
|---|---|---|
| The planner | One pure function that chooses | [Done](one-planner.md), first with the old rules and identical traces |
| | One cache, with one budget | Done, but **a target's old pages and a relay's own inbox are outside it** |
| | One kind of transfer | **Not done.** Steps and bodies are still two. [Why](what-was-replaced.md#one-kind-of-transfer-and-the-refill) |
| | Delete each route that is replaced | [Three mechanisms](what-was-replaced.md) and [three ways of sharing](who-encodes.md#what-was-kept) went. Eight others were switched off for a trial, and stay. |
| | A member's refill by the same sender and receiver | **Not done.** An upgrade needs both ends of the old one. |
| | Under 19,500 lines, and a shorter page | **23,600 lines, and 5,000 words for 3,800.** A last search found no name that nothing uses. [Where the lines are](what-was-replaced.md#what-is-left) |
| | Speak to 0.5.0 | Done: `tree_of_two_releases`, `large_bodies_cross_two_releases` and `test_upgrade.py` |
| Who encodes | First measure one large relay | [At 3 GB](who-encodes.md#one-relay), and later [at 30](crowd-with-encoding-relays.md). It made 1 to 2.5 MB/s, so the leading design's premise failed. |
| | Build both designs, and run them on the convoy, on scattered bases and with no hot set | [Done](who-encodes.md#the-two-designs), at 150 MB and 6 GB. Neither won, so the relay's cache decides. |
| | A short absence never costs more than a longer one | 13 s take 1.3 MB and 41 s take 3.0. **For a follower that reads its disk,** [7 s take 1.7 times the bytes of 13 s](bodies-for-a-crowd.md#a-short-absence). Blind deltas from 4 s behind helped, but [were reverted](bugs/slow_follower_grinds_through_old_steps.md). |
| Slow sources | Judge a source by what it delivers | [Done](judging-a-source.md). A thin link, a starved processor and stutters [ran on real processes](breaking-the-choice-of-sources.md#trials), and a slow disk only in the simulator. |
| | A ship keeps its bytes when it moves | All but the unfinished chunk. Among 1,000 followers, the most that any ship received was 23.8 MB, for a delta of 20. |
| | Never resume a body that cannot finish | [Not built](who-encodes.md#not-built). Its harm went, since a ship now keeps those chunks. |
| | Nobody moves in circles | With every relay slow, no ship moved over twice in 45 s. A ship on a thin link tries two other sources, once. |
| The fixed seconds | 1.0 s to join, 0.5 to the first byte, 0.5 after the last | 0.8, 0.1 and **0.5**, for the median ship of 250 |
| | Each hello rebuilds the tree | [One picture serves many callers](placing-ten-thousand.md). |
| | Seven ships' TCP windows shrank | [Reproduced and traced](the-fixed-seconds.md#not-solved), and **not fixed** |
| | An unpaced ship lags by 11.6 s beside 1,990 slices | [0.6 s on a quiet machine](bugs/many_slices_use_up_a_small_ones_time.md), and up to 4.1 on a busy one |
| | A return among 1,200 processes takes 2.2 to 4.4 s | **Not run,** for want of memory. Among 300, it took 1.03 to 1.19 s, and 0.89 to 1.26 in 0.5.0, in three runs each, alternately. |
| Bounds | `pace-after-a-gap`, `relay-unsigned`, `value-starts-over`, `mend-starts-over` | Closed: [1](bugs/ended_steps_make_a_pace_cost_more.md), [2](bugs/nearly_full_relay_feeds_no_slice_without_the_primary.md), [3](bugs/large_value_starts_over_at_each_contact.md), [4](bugs/members_mend_starts_again.md). A starved source can still make a pace cost more. |
| | `relay-memory` | **Open for a cache under 64 MiB.** With 32 MiB, its script passed the one run that was made last, at 111 MiB of the 128. A race decides, so that shows no fix. |
| | `pace-forgotten` | **Open at the follower's own start.** It then cannot prove its lag, so without that update it would say `catching_up` for a whole pace. [That was tried](bugs/pace_is_forgotten_at_each_link.md). |
| | The transfer that never finishes | **Narrowed, and open** [beyond half a million edits a version](outlasting-old-pages.md#more-edits-than-fit) |
| | The primary's memory in a burst; no node's memory grows with its followers | **Open** for the first, though [a large cache's excess](a-primarys-memory.md) was traced. For the second, the primary peaked at 1,934 MB with 1,000 followers, and its standbys, with none, at 1,889 to 1,936. |
| The benchmark | Scattered absences, slow relays, many machines, checked answers and the table | [Done](benchmark-on-many-machines.md), and run on 129 machines |
| | Placement at 10,000 followers | `TenThousand` in `fleet_test`, with a real primary and models. Ten thousand whole nodes do not fit the simulator. |

| No more than 5% worse | 0.5.0 | Now | Evidence |
|---|---:|---:|---|
| The standard case, s | 4.13 to 4.23 | 4.01 to 4.12 | [Alternately](crowd-with-encoding-relays.md#the-standard-return) |
| The field case at 200 GB, s | 379 | 267 | [Before](0.5.0-at-200-gb.md) and [after](../docs/performance.md#at-200-gb), on different days |
| Ships at sea, kbit/s | 11.7, 12.2 | 11.8, 12.4 | [Side by side](breaking-the-choice-of-sources.md#the-ships-at-sea). The time of their return varies too much to say. |

## Ships that return one by one

    tidemark bench convoy --size-mb 100 --rate 1500 --link 5/100,loss:0.5 --followers N+4 --returning N --absences 0.028,28 \
      --return-gap 3 --lead-in 10 --shortcuts --seed-at-once --primary-option=--max-children=4 --hold 5 --seconds 15

These ran on one busy machine. No answer was wrong.

| Relays' cache | Ships | Bodies by the primary; by relays | The primary's cores: at rest, in the returns | The worst ship, over its bound |
|---|---:|---:|---:|---:|
| Holds the data | 4 | 0; 6 | 0.35, 0.31 | 0.50 |
| | 12 | 0; 14 | 0.32, 0.29 | 0.52 |
| | 36, at a load average of 280 | 0; 42 | 0.31, 0.32 | 0.62, but for two at **2.9 and 5.1** |
| | 36, again | 0; 46 | 0.45, 0.40 | 0.54 |
| 4 MB | 4 | **4**; 0 | 0.35, 0.47 | 0.53 |
| | 12, beside 200 other processes | **13**; 0 | 0.32, 0.40 | **3.0** |
| | 12, again | **13**; 0 | 0.43, 0.53 | 0.53 |

The two ships had applied their deltas after 1.6 and 13.7 s, and lagged again a minute later. The benchmark counts from the last lapse. Neither miss came back on a quieter machine. At this size the bound's 15 s are most of it.

**Where relays read their disks, the primary's work grows with the ships while their deltas are small.** Its share covers only those of over 400,000 pages, and no delta here had so many. At 200 GB, I reckon that an absence of ten minutes has more.
With that limit scaled down, [its cores did not grow](bodies-for-a-crowd.md#ships-that-return-one-by-one). But a relay that reads its disk then makes the delta, at 2.5 MB/s, which misses the bound by about a third at 30 GB.
That is what stands in the way: one such relay cannot fill a link, and several cannot yet share a body.
