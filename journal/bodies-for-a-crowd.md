# Fewer and faster bodies for a crowd

## The problem

[At 30 GB](crowd-with-encoding-relays.md), eight ships on scattered bases got their bodies at half the speed of their links. With the primary lost, they took twice as long.

## What held a body

The run's own figures say most of it. A delta of half a shift takes about 37 core-seconds, and one of a fourteenth takes 14. The calm return made four long bodies, or about 120 core-seconds, on four workers.
The one with losses made eight, or about 200. The table's 1.6 extra cores were a mean over 71 s; while the bodies were being made, it was nearer 2.8. So there were too many bodies, and then too few workers.

- **Order.** A body serves later bases, but not earlier ones. Ships call in any order, so each that had left earlier than all before it began another body.
- **A relay had one request out at a time,** so the primary could not have put them in order.
- **A rest had its follower's own floors,** so nobody shared one.

One body was then timed in parts: `crowd` at 6,000 MB, half a shift, 27 MB and 213,000 pages, with three workers on six cores.

| The walking thread | Elapsed, s | Its processor time |
|---|---:|---:|
| Loading leaves, with its helpers, 512 at a time | 2.5 | 1.4 |
| Encoding them | 1.2 | 0.8 |
| Asking the disk ahead | 0.2 | 0.2 |
| Waiting for a worker | 0.2 | |

The whole body took 6.5 core-seconds, of which packing was about a quarter. The walk waited for its slowest helper after each 512 leaves, and the helpers had nothing to do while it encoded.

## What was built

| Change | Gain by itself |
|---|---|
| A large delta waits 0.6 s for others, and the earliest base begins first. Relays have several requests out. | Two long bodies in place of four at 30 GB. A lone ship pays the 0.6 s, on a return of 14 s or more. |
| How wide a shared delta may be follows the primary's load, and direct followers that read their disks are offered one too. | A ship that moves to the primary goes on in the same body. Not timed by itself. |
| A rest keeps the broken body's floors, and serves all who built as much of it or a quarter more. | In a run at 1,500 MB, five ships shared one rest, and two others had their own. |
| Three quarters of the primary's cores get a worker, in place of half. | **None for a lone body:** 4.59 s with three, and 4.53 with six. It is for two bodies at once, which was not timed by itself. |
| Leaves are read in small batches beside the walk. | The body above, in turn: 4.29, 2.84, 3.49 and 3.52 s before; 2.65, 2.76, 3.15 and 2.31 after. None where the leaves are cached. |

The commits' p99 during those eight runs, with the disks in memory, was 1.1 to 2.1 times that at rest before, and 1.3 to 2.0 after. On the machine's shared disk it was up to four times.

## At 30 GB

This is one run on fifteen machines, as [before](crowd-with-encoding-relays.md), at 125101b0. It has all but the last change. None of 698,132 answers was wrong.

| | Before | Calm | Before | A relay and the primary lost | Target |
|---|---:|---:|---:|---:|---:|
| In step: the median, and the slowest, s | 46, 71 | **32.7, 46.5** | 91, 99 | **38.5, 45.9** | 43; 48 with losses |
| The worst ship, over its bound without the 5 s | 1.64 | 1.09 | 4.62 | 1.43 | 1 |
| Bodies by the primaries, tails included | 8 | 5 | 16 | 8 | |
| MB thrown away | 1.0 | 0.3 | Miscounted | 0 | 0 |
| Commits' p99, ms | 191 | 24.6 | 4,590 | 653, with the takeover | Twice 22.9 |
| Relays' reads' p99, ms | 38 | 27 | 44 | 18 | 30 |

| Phase | Half, s | 90% | Last | Computing, % | Sending | Disk | Waiting | Link busy |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Calm: joined | 0.7 | 0.8 | 0.8 | 6 | 4 | 1 | 89 | 0 |
| First byte | 1.5 | 1.6 | 1.6 | 6 | 3 | 1 | 90 | 0 |
| Received | 27.4 | 28.2 | 28.5 | 92 | 0 | 1 | 6 | 79 |
| Applied | 31.1 | 33.1 | 43.4 | 99 | 0 | 1 | 0 | 65 |
| In step | 32.7 | 34.9 | 46.5 | 82 | 0 | 2 | 16 | 56 |
| The limit: 3.5 round trips, and the bytes on the link | 22.6 | 22.6 | 22.7 | | | | | |
| With losses: first byte | 1.5 | 1.5 | 1.5 | 3 | 2 | 2 | 94 | 0 |
| Received | 34.3 | 34.5 | 34.5 | 89 | 0 | 4 | 7 | 64 |
| Applied | 37.8 | 40.4 | 44.2 | 98 | 0 | 2 | 0 | 48 |
| In step | 38.5 | 41.3 | 45.9 | 93 | 0 | 7 | 0 | 11 |

**Neither row is wholly met.**

- The last ships were on machines with 23% and 15% of their time stolen, and took 16 and 10 s to apply what they had. A ship spends 45 to 52 core-seconds on its two cores, so that is now the limit beside the link.
- The youngest ship had a body of its own, of 36 MB, and took 23.7 s for a bound of 22.2. With losses it took 31.6 for 27.1. Its 20 to 30 core-seconds go by pages, of which a short delta has nearly as many as a long one.
- **The bound flatters the others.** Seven shared one body of 138 MB, and it counts the bytes that a ship was sent. Against their own deltas, those at 0.13 to 0.25 shifts miss it.

## Why seven shared one body

The survey was the first suspect, and is cleared. These are a store of 700 MB with the run's absences, scaled so that the longest delta has the run's bytes.

| Shifts behind | 0.5 | 0.44 | 0.38 | 0.31 | 0.25 | 0.19 | 0.13 | 0.07 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Its own delta, MB | 138 | 126 | 113 | 98 | 84 | 69 | 52 | 32 |
| The longest over that | 1 | 1.09 | 1.22 | 1.41 | 1.64 | 2.01 | 2.66 | 4.26 |
| The same by the survey | 1 | 1.09 | 1.22 | 1.42 | 1.67 | 2.07 | 2.81 | 4.54 |

The survey's sizes are 1.8 times too large, but only their ratios are used. The logs showed two other causes.

**The youngest ship had a blind delta,** which began at once. So two bodies were under way when the others were weighed, and the rule allowed three times the bytes, not twice.
The primary had been restarted, and had patches for only 60 s of that ship's 227. The rule asked that those cover half of the changed pages, and they covered 54%. But a leaf that also changed earlier has no patch:

| Time without patches, over that with them | 0 | 0.1 | 0.25 | 0.5 | 1 | 2.8, as in the run |
|---|---:|---:|---:|---:|---:|---:|
| All pages, over those changed since the patches begin | 1 | 1.05 | 1.13 | 1.24 | 1.43 | 1.86 |
| Pages that go as patches, % | 94 | 77 | 60 | 44 | 29 | **10** |
| Bytes, over an ordinary delta's | 2.2 | 2.0 | 1.8 | 1.5 | 1.3 | 1.1 |

A blind delta has no helpers to load its other leaves. So this one took 21.1 s to arrive, and only 0.8 more to apply. The tail took the last 1.8 s.
With the takeover, 13 s of the same went before the primary was lost, and 2 s until the rest began. That was an ordinary delta, which arrived in 8.4 s and took the ship 6.6 more to apply.

The limit on that ratio of pages is now 1.25, where it was 2. Where changes are spread evenly, this gives up blind deltas that would have patched half to four fifths of the leaves, for absences of 12 to 20 minutes.

**A body was reckoned at three workers.** It needs 1.7 to fill a link at half a shift, and 2.7 at a fourteenth. It now counts as two.
A model chose between the values. It has the sizes above, the run's processor times at both ends, and bodies that share 5.9 idle cores. For the old rule it gives the run's two bodies, 32 s for the seven, and 51 core-seconds where 49 were measured.

| Workers for a body | The run's ships: bodies | The worst, over its own bound | The primary's core-seconds | 8 ships at random: the worst | 30 ships |
|---|---:|---:|---:|---:|---:|
| 3, beside the blind delta | 2 | 1.26 | 51 | | |
| 3 | 2 | 1.03 | 60 | 1.02 | 1.08 |
| 2.5 | 3 | 0.96 | 77 | 0.96 | 1.06 |
| **2** | 3 | 0.99 | 88 | 0.92 | 1.00 |
| 1.5 | 4 | 0.92 | 114 | 0.86 | 0.95 |

The last two columns are means of 200 crowds. 1.5 would keep all workers busy, and the run that did so had the commits' p99 at eight times that at rest.

These times are the model's. [The next run](#at-30-gb-again) made the three bodies that it foresaw, but its worst ship took 1.12 of its bound. The rule does not guarantee the bound. Beside one other body, the ship at 0.25 shifts still shares the longest, and misses by 1%.
A primary with four cores misses by 16% in the model. At 200 GB every value misses by half or more, since the ships' two cores are slower than their links.

The benchmark's bound now counts each ship's own delta. For three ships that returned alone at 150 MB, the bytes sent were 1.02 to 1.12 times what it reckoned.

## At 30 GB again

This is one run of the same command on fifteen machines, at c4fd9b82. None of 870,996 answers was wrong, and all 14 nodes ended with one root. Each ship's bound now goes by its own delta.

**Both rows are missed:** by three ships of eight in the calm return, and by five with the losses. The slowest took 37.5 and 45.9 s, where 0.5.0's took 106 and 94.

| Shifts behind | 0.5 | 0.44 | 0.38 | 0.31 | 0.25 | 0.19 | 0.13 | 0.07 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Its own delta, MB | 137 | 125 | 112 | 96 | 81 | 66 | 49 | 30 |
| The body that it got | 138 | 138 | 113 | 113 | 113 | 113 | 51 | 51 |
| Its bound, s | 42.5 | 40.0 | 37.5 | 34.3 | 31.4 | 28.3 | 24.9 | 21.0 |
| In step, calm | 31.4 | 37.5 | 29.1 | 28.8 | **35.0** | **29.5** | 21.4 | **22.2** |
| With losses, for a bound of 5 s more | 36.8 | **45.9** | 31.9 | **42.5** | **43.0** | **34.8** | 28.8 | **31.6** |

| Phase | Half, s | 90% | Last | Computing, % | Sending | Disk | Waiting | Link busy |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| **Calm.** The limit: 3.5 round trips, and the bytes on the link | 18.6 | 22.6 | 22.6 | | | | | |
| Joined | 0.7 | 0.8 | 0.9 | 3 | 5 | 0 | 91 | 0 |
| First byte | 1.5 | 1.6 | 1.7 | 4 | 1 | 0 | 95 | 0 |
| Received | 26.1 | 28.5 | 28.9 | 94 | 0 | 0 | 6 | 72 |
| Applied | 27.6 | 32.3 | 34.6 | 100 | 0 | 0 | 0 | 65 |
| **In step** | 29.5 | 35.0 | 37.5 | 73 | 1 | 7 | 18 | 60 |
| The primary, with 3.8 cores against 2.2 at rest | | | | 96 | 1 | 2 | 1 | |
| The relays | | | | 61 | 2 | 5 | 31 | |
| **A relay and the primary freeze after 13 s.** The limit | 18.9 | 22.9 | 22.9 | | | | | |
| Joined | 0.8 | 0.9 | 1.3 | 5 | 4 | 2 | 88 | 0 |
| First byte | 1.5 | 1.7 | 1.8 | 6 | 0 | 1 | 94 | 0 |
| Received | 30.1 | 32.9 | 34.7 | 90 | 0 | 4 | 6 | 62 |
| Applied | 35.1 | 40.0 | 43.0 | 98 | 0 | 2 | 0 | 32 |
| **In step** | 36.8 | 43.0 | 45.9 | 93 | 0 | 5 | 3 | 33 |
| The relays that were left | | | | 60 | 2 | 7 | 31 | |

| What stands in the way | Measured |
|---|---|
| **The primary's three bodies come slower than their links.** | They took 27.4, 24.7 and 16.0 s, where the links need 22.2, 18.2 and 8.2. All ships that shared one had it within 0.5 s of each other, so the source set the pace. A body's work goes by its pages, so the shortest is the slowest for its bytes. |
| **Sharing gives some ships 1.4 to 1.7 times their own bytes.** | Those are the three that missed in the calm return. By the bytes that they were sent, all eight were within the bound. More bodies would slow each of them further. |
| **The last were last by their own processors.** | A ship spent 30 to 54 core-seconds on its two cores. The two slowest had their bodies with the others, and then took 5.6 and 6.1 s to apply them, where those took 0.6 to 1.3. Hardly any of their time was stolen, so I infer slower cores. |
| **The losses cost about 7 s, and not 5.** | The takeover took 1.0 s, and the new primary had both relays after 1.7. Bodies ended 4 to 6 s later than in the calm return. A ship spent 8 core-seconds more at the median, and applied for up to 10 s after its last byte. I did not trace those seconds. |

| | Target | Calm | With the losses |
|---|---|---|---|
| Commits' p99 | Twice the 24.6 ms at rest | 33.9 ms | **3.3 s.** That is longer than the takeover. The quorum then needed a standby with 24% of its machine stolen, which I take for the cause. |
| Relays' reads' p99 | 30 ms | 16.5 ms | 24.8 ms |
| Relays out of step | None | None | **Both,** for 0.7 s |
| Thrown away | | 0.7 MB, by [a miscount](full-fleet.md#the-other-figures) that has been mended | None |

## Two more runs

A run of fd5ec60a took far longer than the one above, on machines that were plainly slower. But a follower's reads had also been [paced](reads-after-a-restart.md) meanwhile. Only the same code on other machines can say which it was.

So it ran again. **Both runs of fd5ec60a were slower than the one of c4fd9b82, and nearly every ship missed its bound.** No answer was wrong, of 1,077,900 and 882,500.

| Calm; with losses | c4fd9b82 | fd5ec60a | fd5ec60a again |
|---|---:|---:|---:|
| The median ship, s | 29.5; 36.8 | 64.2; 46.3 | 37.3; 43.7 |
| The slowest, s | 37.5; 45.9 | 69.4; 47.6 | 53.5; 67.5 |
| The worst over its bound, without the 5 s for losses | 1.12; 1.50 | 2.03; 1.79 | 1.55; 1.81 |
| The median ship's processor time, s | 42; 50 | 61; 54 | 48; 60 |
| Ships: computing, disk, waiting, % | 88, 1, 10; 88, 4, 8 | 66, 3, 29; 80, 3, 16 | 93, 0, 7; 89, 3, 7 |
| Thrown away, MB | 0.7; 0 | 0; 52 | 0; 38 |
| Before the return: seeding, s | 161 | 249 | 307 |
| Before the return: commits' p99, ms | 25 | 1,450 | 140 |
| Before the return: the median follower's cores | 0.55 | 0.59 | 0.62 |

| Half, 90%, last, s, in the last run | Calm | With losses |
|---|---:|---:|
| The limit | 18.6, 22.6, 22.6 | 18.9, 22.9, 22.9 |
| First byte | 1.4, 1.5, 1.6 | 1.6, 1.7, 1.8 |
| Received | 29.5, 31.8, 32.1 | 34.4, 38.4, 38.7 |
| Applied | 34.0, 40.0, 50.2 | 41.0, 49.7, 59.4 |
| In step | 37.3, 42.9, 53.5 | 43.7, 52.4, 67.5 |

- **The first run's calm return was not calm.** A standby had 47% of its machine stolen, and after 37 s the primary's disk stopped answering, so another member took over. The ships waited for their bodies.
- **In the second, the last ship had a third of its machine stolen,** both times. It took 21 s to apply a body that had arrived with the others. The next slowest took 42.9 and 52.4 s.
- **I put the difference down to the machines, and have not proved it.** A paced follower waits, and these computed. The stretches before any return were slower too. But the two commits never ran on the same machines, and fd5ec60a also sent blind deltas from 4 s behind, [which was then reverted](bugs/slow_follower_grinds_through_old_steps.md).
- **What stands in the way is the same:** a ship needs 40 to 60 seconds of its two cores, and the primary's bodies fill only about 60% of the links. So any slower machine shows in full.
- **With losses, three ships of 16 threw away 26 to 38 MB,** by the benchmark's count. I did not trace that.

## Ships that return one by one

These are reckoned for 200 GB, and 300 ships a day with absences spread evenly in their logarithm from ten minutes to a week. Making all their deltas takes 2.2 cores, and nine tenths of that is for absences of over six hours.

| Design | The primary's work | Code | Why not |
|---|---|---:|---|
| Bodies on a grid of floors and targets | Bounded only at about 10 cores | +100 | A cell is asked for every four hours. It saves a third to two thirds for a day or more, and nothing for short absences. |
| The standbys encode | None, in a group | +300 | They are on the commits' path, and a lone primary has none. |
| Ranges of keys on several relays | None | +1,000 | The only one on demand that meets the time too. Relays must hold one version together, and have no links to each other. |
| Merged layers | None | +900, −400 | Each relay pays all day, and keeps 50 GB. |
| **A share for the primary, and the rest to idle relays** | A quarter of a core | +40 | Kept. It gives up time for the deltas that a relay makes. |

The primary saves up 10,000 pages a second, to a fifth of its tree. It makes a lone ship's large delta if it has saved enough, and otherwise turns the idle relay down.
So the long deltas go to relays, which suits them. A relay makes about 26,000 pages a second, and a day's delta has enough bytes for each to fill most of a link. For six hours it would take about 1.7 times the link's time.

These runs have 1,000 MB, with the rate, the share and the size of a large delta at a thirtieth. Ships were away for 0.07 to 4 shifts, and returned 8 s apart, which is 36 times as often as real ones.

| Ships | Bodies by the primary | By relays | The primary's cores at rest | During the returns |
|---:|---:|---:|---:|---:|
| 4 | 1 | 3 | 0.23 | 0.23 |
| 12 | 4, one of them a tail | 9 | 0.24 | 0.25 |

**The bound on time is not shown.** The relays' files fitted the system's cache there. At 30 GB a relay made 2.5 MB a second, which misses it for half a shift by about a third.
The blind deltas that end the returns are not in the share either, and neither are direct followers or deltas under 400,000 pages.

## A short absence

These are MB until in step, by `catch-up --paced`, one run each on a busy machine. `freight` had 1,000 MB and 7,500 commits a second, and the others 300 MB and 5,000.

| Away, s | 3 | 7 or 8 | 13 | 19 | 41 |
|---|---:|---:|---:|---:|---:|
| `freight` | 0.42 | 0.87 | 1.30 | 1.66 | 3.00 |
| `freight`, with data that outgrows the follower's cache | 2.08 | **4.79** | 2.79 | 3.37 | 7.07 |
| `dispatch` | | | 2.92 | 3.73 | 5.33 |
| `counters` | | | 0.61 | 1.05 | 1.79 |

The case of 11.8 MB for 13 s did not come back. One inversion is left: up to 8 s, a follower that reads its disk takes blind steps, which cost it 2 MB and 0.4 s more than the blind delta for 13 s.
Likewise, nine minutes take more bytes than eleven, and far less time.

A limit of 4 s, below which steps are recent anyway, was then tried beside that of 8. These have 300 MB of `freight`, 7,500 commits a second and a cache of 8 MB. Those with two figures ran twice.

| MB; seconds until in step | `longest_blind_steps` of 8 s | 4 s |
|---|---:|---:|
| 3 s away | 1.85; 1.3 | 1.86; 1.2 |
| 7 s | 4.53, 4.57; 1.7, 1.7 | 1.33, 1.32; 1.2, 1.3 |
| Killed for 6 s | 3.85, 3.79; 1.5, 1.5 | 1.12, 1.02; 1.0, 1.0 |
| 13 s, with a blind delta in both | 2.61; 3.6 | 2.44; 5.0 |
| 7 s, at 8 Mbit/s | **7.31; 8.3** | 1.01; 1.7 |
| 13 s, at 8 Mbit/s | 1.37; 2.1 | 1.37; 2.2 |

So at this size 4 s is better. It only moves the inversion in bytes, though: 3 s then cost more than 7.
[At 200 GB](blind-deltas-at-200-gb.md) fewer bytes took longer. A follower that got steps after a kill was in step 3.6 s after it served. After a power loss it got a blind delta, which had to be staged, and took 8.0 s.
On its link of 50 Mbit/s, the steps' extra bytes for 8 s take about one second. Those are one run each, and the power loss had also emptied the system's cache.

The 8 s stay, since that is the main case and 4 s has not run there. **On a link that the steps half fill, 7 s away then take four times as long as 13.** The choice should weigh the link against the staging, but a new link has not shown its speed.
The limit [became 4 s](reads-after-a-restart.md#a-short-absence) later.

## Wrong guesses

- **The disk.** With the disks in memory, no read of the walk missed the system's cache, and the body was as slow.
- **Giving way to commits.** With `sched_yield` made to do nothing, the body took 4.05 s against 4.29.
- **`thrown_mb`** did miscount. A rest's bytes began at zero, so the part that it built on looked lost. A transfer's count now goes on through its rest. What a shared rest brings twice shows in a ship's MB, and not there.

## Not traced

The commits' stall of 1.9 s at rest, and that of 2.9 s in a return, came back neither on one machine nor in the run above, and the first runs' logs were not kept. That of 4.6 s was the takeover.
