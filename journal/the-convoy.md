# The convoy on separate machines

## The problem

Shared bodies, composed steps and the tree's policy had each been measured alone, on loopback or in the simulator. With 110
one-core followers, dc0b825 had taken 22 s for the median ship, over 84 s for the slowest, and 170 to 190 s to seed.
[0.3.0's page](figures-of-0.3.0.md#fleets-and-the-convoy) has the method and its figures. Every figure here is one run.

## What the first run showed

At fd308d5 the median ship took 11.7 s and the slowest 19.2, for 3.3 s of link. Two relays fell out of step, one for 8.7 s.
Seeding took 80 s against 29 for one follower.

The report blamed "a body that came slower than its link could carry", and I first suspected the relays or TCP. A profile of
one ship's whole machine had almost no idle time from its first byte on: about 7.8 s of its core, which also starved its network.

| That ship's core | Seconds |
|---|---:|
| Compressing the staged pages whole | 2.3 |
| Rebuilding the pages, with the kernel's share | 1.6 |
| Unpacking the delta | 1.2 |
| The machines' tunnel | 1.0 |
| Hashing, one page at a time | 0.5 |
| Decompressing the base's pages | 0.2 |
| Writing, and all else | 1.0 |

## Ending a return with steps

The body took the slow ships over 10 s, and steps were kept for 4. So each got a second delta, which its relay began only once the first
was nearly applied, and which was staged and compressed in its turn. Relays encoded 33 of these.

The rule has [since changed](steps-or-a-delta.md). [An earlier entry](after-the-long-body.md) chose a body over steps, when a follower applied steps at only twice the speed at
which they were made. They are now [composed](cheap-steps.md), and they can wait at the ship behind the body.

| After the body | Commit | Median, slowest | The three slowest ships' time after it | Bodies by relays | Relays out of step |
|---|---|---:|---:|---:|---:|
| Steps for 4 s, else a delta | fd308d5 | 11.7, 19.2 s | 7.0, 7.2, 6.2 s | 33 | 2 |
| **Steps for 20 s, if the link carries them all in 2 s** | e3fa810 | 10.5, 17.3 s | 6.1, 3.8, 2.8 s | 0 | 0 |

The second run also lost eight relays, had another tree, and had other work's commits up to a28f7f3, so the times are only a hint. I expected a tail of 2 s. A slow machine needs 0.4 cores to follow, with its
checkpoints, so it still takes up to 6 s. The surer gain is that relays encode nothing. A plain reach of 20 s was not built: a link
that is narrower than the steps would fall that far behind before each body.

## Seeding through a narrower tree

All levels loaded at once, as intended. But a first-level relay sent eight copies, 1.3 GB, on the core that also staged its own. Its
snapshot took 46 to 67 s to arrive against 25 alone, and its branch could go no faster. Levels cost almost nothing, so a relay now
sends a fourth empty follower further down.

| A relay loads | Commit | One follower | The other 109 | The primary sent |
|---|---|---:|---:|---:|
| Eight followers | fd308d5 | 29.3 s | 80.2 s | 1,536 MB |
| **Three** | de49826 | 32.2 s | 60.3 s | 1,470 MB |

In the first run the ships started 15 s late, and were level with their relays long before the end. The second also had the longer
reach of steps, which a snapshot of 40 s is beyond. Its tree was four deep while loading, and three deep by the time that lag was measured.
A thousand followers would load seven or eight levels deep with two, which was [tried later](#spreading-a-crowd).

What remains is that a branch goes at the speed of the slowest machine above it, and these differ by a factor of two. The "one follower"
is one machine, and the fleet's time is its slowest.

## Spreading a crowd

Returning ships took the highest free places. One first-level relay got six, and lagged. A newcomer that needs a body now goes where the relays above
it send the fewest copies (264b440). The same rule replaced the one for seeding, at two copies in place of three.

| At 110 followers | Commit | Most ships on one relay | One follower is seeded | The other 109 |
|---|---|---:|---:|---:|
| Highest places; three loading | e3fa810, de49826 | 6 | 32 s | 60 s |
| **Fewest copies; two loading** | 32f6f59 | 3 | 24 s | 56 s |

The seeding gained almost nothing, although staging had become [a quarter cheaper](cheap-staging.md), so the ratio got worse. Snapshots took 24 to 48 s, and the slowest
were those of slow machines that also sent two copies. Fourteen of the same machines, nearly all sending none or one, took 18 to 38 s. So the slowest machine alone is over
1.5 times the typical one, and no shape of tree meets that target here. Preferring relays that feed nobody was not built: with two or three bodies in a crowd, each crosses
a first-level relay's links about as often either way.

## A flaw in the test's links

The first run with that rule was the worst yet: 13.8 s at the median and 21.1 s at worst, with six relays out of step for up to 5.8 s. The slowest ships were
two thirds idle. Three ships on one relay took 6, 17 and 17 s for their bodies, and two on the primary 7 s each. The cap of 50 Mbit/s had been set between
the two groups of machines, where it limits all that one machine sends to the other group. So the ships of one relay shared a single link.

With the cap on each ship instead, the next run took 9.8 and 13.7 s. The runs of six ships in [steps-or-a-delta.md](steps-or-a-delta.md) had the same flaw. I do not
know whether the earlier runs above did.

## Ships that fell behind when their links were slowed

At three times the load, some followers fell up to 12 s behind just after the ships' links were slowed. I first looked for it on a relay's link that had never been full, and found nothing:
BBR was still starting up there, with a window of 700 packets. On links that had carried a snapshot, `ss` showed it at once. After the round trip went from 1 ms to 100, BBR kept
the old least round trip for 8 s, and so a window of 12 to 16 packets, or 1.7 Mbit/s for steps of 4.3. Four ships then lagged by up to 7.4 s (7d5a564). It needs a
route that lengthens under a live connection, and more steps than that window carries. Such a link is [now spread](lossy-links.md) (7457a06).

## A relay that sends a crowd its bodies

In the field case a relay needs one of its two cores to follow. Five ships then take 200 Mbit/s from it, which the machines' tunnel makes another core. I expected its
disk or the spool's memory to be the trouble, but its reads fell by half while it lagged, and the machine was under a fifth idle.

One relay and five ships at 4,000 MB, the same machines, one run each. The second was 0.97 shifts away against 1.07, and had other work's commits on the relay.

| A relay that is late | Commit | Its longest lag, and time out of step | Ships in step: median, slowest |
|---|---|---:|---:|
| Sends as fast as the links take it | 772b363 | 3.7 s, 9.6 s | 10.4, 17.1 s |
| **Sends each follower a chunk every 100 ms** | 5cdc471 | 1.3 s, none | 13.6, 15.1 s |

Its own readers come first, and its ships end no later, since they need its steps afterwards. Beyond 4 s it sends freely again: it is then late for another reason, or in a body that they read along with.

## What encoding takes from commits

A commit p99 of 137 ms during a crowd had not been explained. With no limit on the primary's disk I could not get it back. It was 18 ms against a calm 24 with a cache of 160 MB and the files in memory,
and 21 and 42 ms against 12 in the two runs above.

With a slow disk under the primary too, it is far worse. These are `field --size-mb 3000 --primary-disk-iops 3000 --shifts 0.5`, each pair side by side on a machine at a load average of 70 to 100.
There the primary could take only about 25,000 commits/s with no follower to feed, and the ship got in step in none of the four runs.

| Pair | The encoder | Commit | Commits' p99: before, and during the return |
|---|---|---|---:|
| 1 | As it is | 91a01bb | 0.39, 10.3 s |
| 1 | Its reads keep to the [pace](the-field-return.md) of a follower's body | Not committed | 0.33, 35.7 s |
| 2 | As it is | 85dc11e with no rest | 0.24, 5.5 s |
| 2 | Rests twice as long as it worked, while a commit has waited 250 ms | 85dc11e, nearly | 0.63, 17.9 s |

Both bounds made it worse, so neither was kept. I had taken the encoder's reads for the cost. But its target keeps the pages that were unsaved when it began: 110 to 135 MB of a cache of 240. That left
20 to 40 MB for commits, and two or three checkpoints a second. A slower encoder holds them for longer. That this is the cause is an inference from those counts and the two results.

What should help is a target that a checkpoint has just saved, which would hold only room on the disk. It needs a checkpoint to capture a sealed version, and a hold that keeps no pages in memory. It was not built.

The inference was later confirmed with `tests/faults/fleet/returning_follower_holds_up_commits.py`: a cache of 32 MB, 3,000 IOPS and 420 commits/s. The target kept 6 to 11 MB.

| Held pages | Most unsaved | Commits' p99 during the return |
|---|---:|---:|
| Come out of the commits' room | 16 MB | 3.4 s |
| The first 128 MiB do not (kept) | 22 MB | 0.9 s |

The first version excused them in every cache, and broke the test that a large one keeps within its size. Now they are excused only by as much as the limit on unsaved pages exceeds half of the
memory for pages, which gave 0.5 s. With the follower away it is 1.2 s, so no delay is left that the return explains. The price is up to 128 MiB beyond the cache, and only once the cached pages are gone. A saved target would cost no memory,
but its version is not on the chain of steps, each body would wait for a checkpoint, and the last body of a return would still need a target in memory. Resumed bodies now end at a version that another
body holds already, so that a crowd of them keeps one set of pages.

## Spilling a target

The limit of that fix was far below 128 MiB in a small cache. With a cache of 32 MB, four ships that each held a version kept 20 to 35 MB, and commits' p99 was 8 and 28 s.

| Option | Verdict |
|---|---|
| Excuse all held pages | Not built. It adds up to a whole cache to the memory. |
| End the oldest transfer sooner | Not built. A slow ship would be sent the changes to its part again and again. |
| Encode from a checkpoint's saved root | Not built, for the reasons above. |
| **Write the target's unsaved pages to a file of its own, and lease only its segments** | Kept. It serves any sealed version, on a relay too, and an encoder changes over between two chunks. It costs one sequential write of those pages. |

I expected that to be enough, but the p99 stayed at 7.4 and 9.2 s with 3 MB held. One checkpoint took 20 s and wrote nothing for 12 of them: four encoders and their helpers had nearly all the disk's reads.
Slowing the encoders had made things worse before, since they then held their pages for longer. Now it does not. While over half of the room for unsaved pages is in use and the data outgrows the cache,
one long body is walked at a time, with no helpers. The p99 was then 0.04 and 0.06 s. That rule was not measured without the spill. A disk without room for the file leaves the pages in memory, as before.

## Ships that fell out of step again

With [deltas in memory](cheap-staging.md#a-delta-in-memory), all 30 ships among 110 followers had applied their bodies 7.1 s after the return (62e5c7d). Yet the benchmark gave 57.5 s for the slowest, since it counts
from the last time that a ship lagged by over 2 s. At least four had done so again, at 15, 26, 37 and 57 s. I suspected the checkpoint that the delta had put off. But a ship's own counters showed it idle,
and receiving 60 kB/s for 2 s, where the steps need 190.

`ss` on the relays showed why. Every 10 s BBR allows four packets in flight, to time the route. On a link that carries only steps, its estimate of the speed was afterwards often 0.8 to 1.7 Mbit/s, with
data waiting and no queue. It regains only a quarter every eight round trips. Sixteen ships on the benchmark's own packet link lagged by at most 1.2 s in 110 s, so one machine did not show it.

| Option | Verdict |
|---|---|
| **Start BBR afresh when data has waited two round trips, with few packets in flight and no queue** (3e9e634) | Kept. Thirty ships lagged by at most 0.67 s in 90 s. Those links had carried no body, so that alone is weak evidence. |
| Start it afresh every few seconds, so that it never probes | Not built. A narrow link would overflow each time. |
| Spread every lossy link, as on a host without BBR | Not built. It would give each ship dozens of connections for 1.5 Mbit/s. |

A body's first round trips also have data waiting and few packets in flight, so the restart might have slowed a return. It does not. Side by side on one machine, `catch-up --link lossy-ship --hold 3` took
4.43 to 5.15 s with it (1142cbe) and 4.52 to 4.75 s without (62e5c7d), four runs each, and 4.3 s without loss. Three runs with it beside the sanitizers' tests took 5.3 to 6.6 s, and had no such pair.

## The runs in order

The slowest of 30 one-core ships among 110 followers, on other machines each time.

| Commit | What had changed | Median, slowest | Seeding: one follower, the others |
|---|---|---:|---:|
| dc0b825 | | 22 s, over 84 s | All in 170 to 190 s |
| fd308d5 | Shared bodies, composed steps | 11.7, 19.2 s | 29, 80 s |
| 75520ad | Steps after the body, cheaper staging, a spread crowd | 9.8, 13.7 s | 24, 56 s (32f6f59) |
| 62e5c7d | Deltas in memory, a larger default cache, longer steps | 6.4 s, and 57.5 s by a relapse | 31, 57 s |

At 75520ad, three times the load gave 11.5 and 24.0 s, and on `dispatch` ten of the 110 were still not in step after four minutes. A field crowd at 12,000 MB took 40 and 52 s, with its
relays out of step for 8 and 47 s (8410f5e). A fleet of 999 on an earlier design cost the primary 0.86 cores and 14.6 Mbit/s, against 0.75 and 14.5 with 20 followers (dd69784, 1,000 MB, no loss).

## The run of 999 that gave no figures

The plan was 699 relays and 300 ships, for at most 440 core-hours. Such a cluster costs 17 core-hours a minute, and nodes are charged while they start. Adding 997 took 12.5 minutes and about 280 core-hours.
The first command on all of them took nearly six minutes more. By then no time was left for a return. The followers had only just been due to start when I gave the cluster back, and nothing was fetched.

I also gave it back late. The floor for the budget had been lowered from 1,190,000 core-seconds to 1,030,000, and 1,024,422 were left.

Next time, allow about 400 core-hours before the first follower starts, and 17 for each minute of the run. Put the whole run in the first command, on a timetable, and afterwards address only the driver's node.

## What is left

[A later entry](one-body-for-a-crowd.md) goes on from here.

- **The run of 999,** and the plain run of 110 with the remedy for BBR.
- **Three times the load.** The lag of 12 s after the links were slowed came from BBR keeping the old, shorter round trip. 7457a06 fixes that, but no fleet has repeated the case.
- **Seeding** is bound by the slowest machine, as [above](#spreading-a-crowd). A quarter of its core goes to compressing and a fifth to unpacking, and a snapshot does not fit in memory. Nothing more was tried.
- **A relay's processor in the field case.** Keeping it in step now costs its ships time: those of the slower of two relays took up to 66 s, where the other's had their bodies after 27 to 31 s.
  Moving a ship away from a relay that is sending slowly was not built. With two relays there is nowhere to go but the primary.
- **What encoding takes from commits** has not been measured in the `field` benchmark since [targets are spilled](#spilling-a-target).
- **A follower's cores, and `dispatch`:** see [cheap-steps.md](cheap-steps.md#slack-on-one-core).
