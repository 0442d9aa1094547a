# The fleet's tails

## The questions

[The run of 1,210](the-whole-fleet.md) left these, and 32 cores cannot answer them: with a core for each ship there are none left for the primary, and [its starved encoder set the times](one-body-for-a-crowd.md#trying-to-measure-the-new-start).

1. When the primary loses power during a return, does starting the body over help, and where do the remaining seconds go? That takes ten machines, with 76 cores.
2. Does a convoy on `dispatch` return in twice its link's time, through relays that have one core? Five machines, 34 cores.
3. How long does `crowd` take at 12,000 MB? Its thirteen disks do not fit on one machine beside other work. Fourteen machines, 50 cores.
4. Do the answers to the first hold for 1,200 followers and 300 more at sea? About 950 cores, once.

**All four targets are still missed.** The method is [as before](the-whole-fleet.md#the-method), and each machine also sampled its own ships' status ten times a second. Machines differ in speed by a factor of two, and
change over minutes. Every figure is one run, and old and new were not alternated. 39f49185 and e2061e38 were measured on top of 0b372722 or earlier, so without the three changes to steps and spills that now lie between.

## `dispatch`: a cliff at the last chunk

Fourteen relays and six ships, each on a core. The link needs 8.1 s, so the target is 16.2. No answer of 1.2 million was wrong, and no relay fell out of step.

| The ships, on one machine | Median, slowest, s | The slowest: joining, body, applying after it, steps |
|---|---:|---:|
| ee2f5931 | 30.5, 31.2 | 0.3, 10.2, 10.0, 10.7 |
| **A sixteenth of the cache for chunks** (39f49185) | 18.9, 20.2 | 0.4, 9.5, 0.2, 10.1 |

A delta in memory could have a thirty-second of the cache, or 50,331,648 bytes. This one had 50,334,363, so each ship built it in memory as it came, and then staged it all again.

| Option | Verdict |
|---|---|
| Foresee the size, and stage early | Not built. A chunk's progress counts keys passed, and changes crowd into a few ranges. |
| A sixteenth everywhere | Not built. The chunks are copied twice on their way to the log, and a capped follower has only 128 MiB beside its cache. |
| **A sixteenth if the machine has twice the cache** | Kept. It moves the cliff, and does not remove it. |

That is 2.5 times the link. In the remaining 10 s the ship's core is full, applying steps at twice the rate at which they come. Merely following `dispatch` took 0.86 of such a core.

## `crowd` at 12,000 MB

Each node had its own machine, with the field case's caps and packets of 1,500 bytes. The hold was 30 s. No answer of 938,000 was wrong.

| Followers | Shifts away | The link needs, s | In step: first, median, slowest | The slowest: joining, body, applying after it, the rest |
|---|---:|---:|---:|---:|
| ee2f5931 | 1.2, since I let them back late | 18.8 | 26.3, 27.3, 38.9 | 0.9, 24.6, 6.1, 7.4 |
| With e2061e38 | 1.0 | 16.7 | 23.1, 24.3, 44.2 | 1.0, 19.5, 13.1, 10.6 |

In the first run six ships changed their link 16 to 26 s in, most of them in the middle of the body. That fits the rule that a relay from the list is left after about 20 s, so the move now waits until the follower has caught up.
In the second run none moved. The shifts differ, so the gain is not measured; the first run's movers lost about a second.

Eight ships then took 25.3 s or less. The other two had the body on time, but needed 38 and 43 processor seconds for it, against 26 to 34. The slowest was another machine in each run. Its disk was not sampled.

**Both relays were killed for memory** early in the second shift, which is committed at about four times the usual rate. They were at ee2f5931, with 600 MiB of their own under a cap of 608. I started them again, and they were in step
before the return. Their ships' silent links were still open, so I suspect the steps kept for those. That is untested, and not fixed.

## A lost primary, at 18 ships

| Relays | Code | Median, slowest, s |
|---|---|---:|
| 42, two to a core | ee2f5931 | 12.4, 20.7; with nothing lost 8.1, 11.9 |
| 36, twelve sharing eight cores | ee2f5931 | 10.6, 15.2 |
| The same | 03141b4e | 35, over 40 |

On half a core a relay is soon late, and then [sends a chunk a tick](the-convoy.md#a-relay-that-sends-a-crowd-its-bodies): bodies took up to 9 s. That part of the tail was the test's own crowding.

**A failed cure.** A relay's copy runs far ahead of a ship's link, so ships went on taking the dead body until up to 9.7 s, and only then started over. 03141b4e dropped it as soon as it broke off. Its unit test passed. But real ships
asked to resume that body, got it, and lost it again, every 0.3 s for over 20 s. 6de2944c removes it. Refusing the resumption too should mend that, and was not tried. Going on in memory would be better still, but `inbox` holds one body, so a crash would lose both.

**A wrong guess:** a ship's profile had 28% in the checkpoint, and I meant to make that wait for the steps. It already does.

## 1,200 followers and 300 at sea

129 machines for about 22 minutes, which took 400 core-hours. Twelve relays shared eight cores. `voyages`, seed 9604. **The benchmark failed both returns, and neither has a complete check of answers.**

| From each ship's own status, s: median, p90, most | Calm | The primary and 90 relays lose power |
|---|---:|---:|
| Shifts away, and what the link needs | 1.00 to 1.24; 4.2 | 0.91 to 1.02; 3.7 |
| Joined at | 1.1, 1.5, 1.9 | 1.1, 1.4, 2.4 |
| The last body began at | 1.1, 1.6, 2.0 | 4.0, 5.8, 8.6 |
| It took | 5.1, 5.6, 7.4 | 4.0, 4.4, 5.4 |
| Applying after it | 0.2, 0.4, 1.2 | 0.2, 0.4, 2.4 |
| Steps, until the last lag over 2 s | 1.3, 2.3, 7.6 | 0.8, 2.3, over 28 |
| **In step at** | 7.8, 9.8, 15.3 | 9.2, 13.6, over 40 |
| Sampled for | 25 | 40 |

**Calm.** The benchmark gave 7.6 s for the median and 14.5 for the slowest but one. That one was in step at 9.7 s, and lagged by over 2 s at some time after my limit of 70 s, with no change of source. The five slowest shared one machine.
Twelve relays fell out of step, for up to 1.3 s, and 47 had done so while the ships were away. At sea the median was 15.7 s and the slowest 39.2. The primary encoded one body, and the longest commit took 0.34 s.
Joining and the body alone take 6.2 s, so this workload cannot meet 6.

**Its check reported 2 wrong of 15.9 million.** The next load had begun during that check, and [correct followers then get the same report](#the-two-reported-wrong-answers).

**With power losses.** The standbys' versions stood still for about 0.9 s. No follower took a snapshot, and all 300 ships started over on one shared body, so [that cure](one-body-for-a-crowd.md#at-1210-followers) works:
applying takes 0.2 s where it took 2.6. 224 ships were in step within 10 s, though after a shorter absence than planned. The tail has three parts:

- Ships whose relay died began their last body at 7 to 8.6 s, and were in step at about 15.
- Those of two slow machines gained little on their steps, at up to 0.9 of a core.
- Six were in step, and lagged again by up to 2.6 s between 15 and 24 s. They were idle, and receiving 85 to 170 kB/s where steps need about 240. That looks like [BBR's probe](the-convoy.md#ships-that-fell-out-of-step-again), whose remedy would then be incomplete.

By the benchmark's count, **271 ships lagged again between 70 and 107 s.** I had started the lost nodes at 68 s, inside the hold, on the other relays' cores. No ship logged anything then, and sampling had ended, so the cause is not known.
The machines' time ran out before that run's check, so **its answers are unchecked.**

Next time, wait for one driver to end before starting the next, allow five minutes for comparing 300 slices, and start lost nodes only when the benchmark asks.

## The two reported wrong answers

The final check assumes that nothing commits. It asks whether a node is at the last version, here 9,125,003, and then compares a slice's newest records with the primary's newest. It ignores the versions in those replies.
A slice that differs counts as one wrong answer, in one sum with the wrong reads, and only the first is named.

**The logs show this.** The nodes' clocks are matched to the run's by the first ship's return, and the report's file time agrees within a second.

| Seconds into the run | Event |
|---:|---|
| 608.8 | The check begins. All 1,203 whole nodes have one root, and the first 79 slices equal the primary. |
| 695.5 | The script's next driver is committing: a relay sends version 9,125,081. |
| By 697.9 | `sea79`, which had reported the last version, "has other records under v/079/ than the primary". Its `ports/` were equal. |
| 697.9 to 703.9 | 219 slices do not report the last version, and are not compared. |
| 698.5 to 698.8 | `sea93` still reports it, and is compared. The primary is at least 28,000 commits further on. |

Both ships later took deltas, whose roots a follower checks against the primary's signature. Neither logged an error or needed another snapshot.

**The rest is inferred.** About 125 of those commits belong to the voyage of `sea93`, so it had to differ. That makes it the second of the two, and leaves none for the 15,855,119 reads.
`sea79` was the last slice before the others were seen to have moved on, and its voyage changes 70 times a second, against once for `ports/`. But the report does not say when its comparison began, and neither ship's records were kept.

**A small run gives the same report.** It was `convoy --workload voyages --size-mb 10 --rate 2000` on a running primary, with a relay, a ship and six slices. One follower was paused to hold up the check, and `live` was the second load.
Before the check went on, a separate client read the voyage of each running slice, with its version.

| The check is held at | Second load | Reported wrong, by run | Slices equal to the primary at their own version | Equal to its newest |
|---|---|---|---:|---:|
| The fifth slice | No | 0, 0, 0, 0 | 20 of 20 | 20 |
| The fifth slice | Yes | 2, 2, 2, in the same words | 15 of 15 | 0 |
| The whole ship, before any slice | No | 0, 0, 0 | 18 of 18 | 18 |
| The whole ship, before any slice | Yes | 75, 93, and one run out of time | 18 of 18 | 0 |

The last row has more than its six slices, since a whole node is then read at versions whose commits the first driver never saw. Without slices, two runs of three reported 281 and 333, and the first of each was at such a version.
The third skipped the ship. In the fleet, every whole node was read before any slice. Three further runs began the load before the check had begun, and compared nothing.

So the report is no evidence of a wrong answer, and 221 slices lack a valid final comparison. The benchmark is unchanged. It should compare the replies' versions, and say so when another client has committed.
