# The crowd at 30 GB, under the new rules of who encodes

## The question

The first new rule had each relay make its own ships' deltas. On one machine, relays and ships share the processors and one disk, and 30 GB for each of them does not fit. So only separate machines can say:
with capped disks and caches of 4%, does each of eight ships on scattered bases get in step within 1.25 times its link's time plus 15 s, and if not, what does it wait for?

## The runs

Fifteen machines with 60 cores, by [the command for this case](benchmark-on-many-machines.md#the-four-runs). They were virtual machines on AMD EPYC hosts, joined by tunnels that use their cores, and their speeds vary.
Each figure is one run. The first had [relays' own trees](who-encodes.md) alone (dc98cf2f). The second had the rule that was kept: 4da6ec0b, with wide deltas from two bodies on.

| Seconds until in step | 0.5.0, on [another rig](0.5.0-large-crowd.md) | Own trees | The rule that was kept | Target |
|---|---:|---:|---:|---:|
| Calm: the median, and the slowest | 106 for the slowest | 300, 306, through a bug | **46, 71** | About 43 for the slowest |
| The worst ship, over its bound | | 1.97 | **1.64**; the others 1.17 to 1.33 | 1 |
| A relay and the primary lost after 13 s | 94 for the slowest | 92, 126 | **91, 99** | About 40 |
| MB thrown away then, by all | | 164 | 290 | 0 |
| Commits' p99 in the calm return, ms | | 2,870 | 191 | Twice the 34 of the first run at rest |
| Relays' reads' p99 then, ms | | 23 | 38 | 30 |
| Answers checked; none was wrong | | 911,180 | 767,172 | |

**Both rows miss their targets.** The bound is 1.25 times the link's time for the bytes that a ship was sent, plus 15 s. So it flatters a ship that got a wider delta than it needed: the one that had missed least took 69 MB for 29.
In the first run that hid [a bug](bugs/shared_blind_delta_reached_into_a_load.md): seven ships shared a body of 1,550 MB, and passed at 0.92.

| The second run | Half, s | 90% | Last | Computing, % | Sending | Disk | Waiting | Link busy |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Calm: joined | 0.9 | 0.9 | 1.0 | 6 | 4 | 3 | 88 | 0 |
| First byte | 1.1 | 5.4 | 5.4 | 8 | 2 | 1 | 90 | 0 |
| Received | 41.2 | 45.2 | 45.4 | 83 | 1 | 1 | 15 | 43 |
| Applied | 42.0 | 46.2 | 64.2 | 98 | 0 | 0 | 1 | 86 |
| In step | 45.5 | 49.9 | 71.0 | 86 | 0 | 2 | 13 | 81 |
| The limit: 3.5 round trips, and the bytes on the link | 18.5 | 22.6 | 23.0 | | | | | |
| The primary, with 3.8 of its 8 cores and 8 bodies | | | | 95 | 0 | 1 | 4 | |
| The relays, with 0.75 of their 4 | | | | 59 | 1 | 5 | 34 | |
| With losses: joined | 0.7 | 0.9 | 1.0 | 3 | 6 | 1 | 90 | 0 |
| First byte | 0.9 | 1.0 | 1.0 | 5 | 0 | 0 | 95 | 2 |
| Received | 78.3 | 90.1 | 90.4 | 51 | 2 | 2 | 45 | 22 |
| Applied | 79.6 | 91.3 | 91.9 | 93 | 0 | 2 | 5 | 44 |
| In step | 91.0 | 97.0 | 99.4 | 41 | 2 | 3 | 54 | 37 |
| The limit | 12.0 | 15.2 | 16.5 | | | | | |
| The new primary, with 3.9 cores and 14 bodies | | | | 96 | 0 | 2 | 2 | |
| The relays | | | | 60 | 1 | 7 | 32 | |

## What stands in the way

- **The primary makes bodies at half the links' speed.** In the calm return they were busy for 43% of the body. The primary took only 1.6 cores more than at rest, of five that were free, and the relays encoded nothing.
  In the first run each relay made about 2.5 MB a second. So the sources together have about twice what either rule uses.
- **The last ship was on a slow machine,** which had 26% of its time stolen. It took 19 s to apply what it had received. The next was in step after 50 s.
- **A lost primary costs more than starting again.** Eight ships had shared two bodies, and each then got a body of its own, from a new primary that made 14 in all. All took 90 s, whatever they had missed.
  The benchmark counts 39.5 MB as thrown away for seven of them. Each body was also smaller than its ship's exact delta in the first run, so those may be kept parts that it miscounts. That is not traced.
- **Ships move to the primary,** which is the limit already: two in the calm return, and four with losses.
- **Commits stalled** for 1.9 s in the second run's steady stretch, with no return, and for 2.9 and 4.6 s during two returns, one of which had a takeover. None is traced.
- **Seeding all eleven took 368 s, against 232 in the first run.** Stored leaves were in both. That is not traced either.
- Loading the group ran at 72 to 76 MB a second.

## The standard return

On one idle machine of 32 cores, alternately, `tidemark bench catch-up --size-mb 2000 --hold 5 --lead-in 10` took 4.13, 4.23 and 4.15 s on 0.5.0, and 4.01, 4.12 and 4.06 s on 19f9dd53. It sent 18.2 and 17.5 MB.

## The next question

The primary now gathers the needs for large bodies, has more workers, and lets ships share a rest. Its disk and cores cannot be kept apart from eleven followers' on one machine.
Do its bodies now fill the links, and does a takeover cost only its own seconds?
