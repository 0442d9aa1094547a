# A thousand followers, with sources that encode

## The question

[On 0.5.0](0.5.0-full-fleet.md), 250 ships among 1,000 followers at 2 GB were in step after 8.0 s, and after 12.0 s when the primary and a tenth of the relays were lost. The targets are 5.5 and 7 s, with no bytes thrown away.
Since then relays [make their own ships' deltas](who-encodes.md), and joining is cheaper. One machine cannot hold a thousand copies of the data, nor give each relay its processor. So only many machines can say:
does the slowest ship now meet the targets, and if not, what does it wait for?

The benchmark has not run with more than 15 machines. So a pilot with a tenth of the followers goes first.

The [second run](#the-second-run-aefd60bb) has the design of 0.6.0.

## The first run (59cf79c6)

**Both targets were missed by far: the slowest ship took 30.3 s, and 21.8 s with the losses.** The ships' processors were the limit. None of 16,444,497 answers was wrong, and all 1,003 nodes ended with one root.

It is one run of `bench convoy` on 104 machines of 8 cores, with ten followers on each. The ships shared theirs with their links' emulators, where 0.5.0's had a core each. So the two runs cannot be compared.
The machines' speed varies by half, and their hosts stole up to 65% of them.

| Half, 90%, last, s | Calm | With the losses | Calm: computing, waiting, % |
|---|---:|---:|---:|
| The limit: 3.5 round trips, and 19 MB on the link | 3.4, 3.6, 3.7 | 3.3, 3.6, 3.6 | |
| Joined | 0.8, 1.0, 1.8 | 0.7, 1.2, 1.8 | 6, 89 |
| First byte | 1.0, 1.2, 2.1 | 0.9, 1.3, 2.0 | 8, 85 |
| Received | 5.1, 9.5, 13.7 | 4.7, 7.9, 13.5 | 84, 15 |
| Applied | 9.8, 12.2, 19.7 | 8.3, 11.1, 16.4 | 100, 0 |
| **In step** | 11.2, 13.9, **30.3** | 9.0, 12.8, **21.8** | 98, 0 |
| Relays that fed ships | | | 62, 35 |

Sending and the disk took at most 6% of any phase. "Computing" includes waiting for a core.

### Its last ships

The logs of 180 ships were read. Those of the other seven machines were not fetched.

| Cause | Evidence | What has changed |
|---|---|---|
| **The ship's processor** | A ship spent 6.2 core-seconds, and the median one applied for over 4 s after its last byte. The ten slowest shared one machine, on which each got 0.4 cores. | [A delta is built in memory on any number of cores](a-ships-processor-time.md), which halved that time on one machine. |
| **The relay's machine** | In the calm return 32 bodies took over 6.5 s to arrive, where most took 3.3 to 4.5. They came from 11 machines of 75. The worst fed seven ships from its ten relays, in 9.4 to 13.0 s. | The primary spreads a crowd over hosts. |
| A lost relay | Its ships had another at 4.1 to 5.6 s, which is 2.6 to 4.1 s after the loss. They waited out the silence, and then asked the new primary. | They [fall back on another relay](breaking-the-choice-of-sources.md#a-lost-relay) after about a second. |

In the second return only four of those bodies were slow, all from one machine, though most ships had the same relays. So I infer that the first was also slowed by relays that had never encoded, and had to fill their caches.

A host now counts as crowded once a third of its relays make a delta. A finer measure would take most ships from their last relay, and cost each two round trips. It helps only where relays share an address.
To rank relays by their spare processor time would help everywhere, but needs a new field in the reports, and was not built.

### Its other figures

| Figure | Reading |
|---|---|
| 23 and 155 MB counted as thrown away | Mostly the benchmark's mistake, since mended: it took a kept part for lost whenever another body followed. A ship that moves really loses the chunk that it was receiving, about 0.4 MB at most. **So "no bytes" is not met to the letter.** |
| 486 bodies for 250 ships, after the takeover | I infer that relays crossed the takeover by a delta, which left a gap in their steps, so that most ships needed a second, short delta. The time from applied to in step was no longer than in the calm return. |
| Commits were 6.5 s late after the takeover | The quorum then needed a standby with 63% of its machine stolen. The takeover itself took about 1.8 s. The driver keeps only 256 KiB under way, and never made the time up. So ships had fewer commits to follow, which flatters that return. |
| 51 relays out of step, for up to 0.5 s | That takeover and the search for the new primary together passed 2 s. |
| Relays' reads had a p99 of 45 ms, against a target of 30 | It was 47 ms before the return, so the return did not cause it. |

## The second run (aefd60bb)

**Both targets are missed by the slowest ship, and met by the median one.** The slowest took 8.4 s against 5.5, and 18.3 s against 7 with the losses. None of 16,486,489 answers was wrong, and all 1,003 nodes ended with one root.

It is one run on 129 machines of 8 cores. Relays were ten to a machine, and ships five (`--ship-machines 50`).

| Phase | Half, s | 90% | Last | Computing, % | Sending | Disk | Waiting | Link busy |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| **Calm.** The limit: 3.5 round trips, and 19 MB on the link | 3.4 | 3.6 | 3.7 | | | | | |
| Joined | 0.8 | 0.9 | 1.6 | 4 | 4 | 1 | 92 | 0 |
| First byte | 0.9 | 1.1 | 1.8 | 3 | 3 | 0 | 93 | 2 |
| Received | 4.6 | 5.4 | 7.1 | 37 | 2 | 0 | 61 | 81 |
| Applied | 4.7 | 5.9 | 7.3 | 97 | 0 | 3 | 0 | 24 |
| **In step** | 5.1 | 6.4 | **8.4** | 100 | 0 | 0 | 0 | 4 |
| The 238 relays that fed ships | | | | 60 | 1 | 2 | 37 | |
| The primary, with 3.0 cores against 2.1 at rest | | | | 98 | 1 | 1 | 1 | |
| **The primary and 75 relays freeze after 1.5 s.** The limit | 3.4 | 3.7 | 4.0 | | | | | |
| Joined | 0.7 | 1.2 | 1.6 | 4 | 3 | 1 | 92 | 0 |
| First byte | 0.9 | 1.3 | 1.7 | 5 | 3 | 1 | 91 | 2 |
| Received | 4.7 | 7.1 | 13.8 | 38 | 2 | 0 | 59 | 72 |
| Applied | 4.9 | 7.3 | 14.2 | 92 | 0 | 4 | 5 | 54 |
| **In step** | 5.3 | 8.0 | **18.3** | 100 | 0 | 0 | 0 | 4 |
| The 226 relays that fed ships | | | | 56 | 1 | 1 | 42 | |

The shares run to the 90% mark. A ship waits for round trips until its first byte, and then for its link.

The median ship is at 1.5 times the limit. Of its 1.7 s beyond that, 0.55 go before the first byte, for the next dial and the way by the primary. Another 0.65 go in the body, which includes TCP's start and its losses.
The last 0.5 are for applying its end and the commits since. It spent 2.6 core-seconds, where the first run's spent 6.2.

### Why the last were last

All ships' logs were read. A machine's speed shows in the processor time that its nodes took for the whole run, since they all followed the same commits. That was 165 to 309 s for a relay, and 78 to 207 for a ship.

| The relay's machine took, over the median one | Ships, calm | Seconds for the body: half, 90%, last | With losses, of those that stayed | Seconds |
|---|---:|---:|---:|---:|
| Under 1.1 times | 199 | 3.7, 4.0, 6.1 | 176 | 3.8, 4.4, 6.2 |
| 1.1 to 1.25 | 27 | 3.7, 4.6, 5.4 | 28 | 3.8, 4.7, 5.2 |
| More | 20 | **4.9**, 5.9, 5.9 | 15 | **5.8**, 7.0, **12.9** |

| Cause | Evidence |
|---|---|
| **A slow relay** | The table. A usual relay encodes only just as fast as the link carries. The two bodies of 6.1 s came from one relay, on a machine that made seven. The last ship with losses got 1.5 MB/s. Another that this machine fed moved after 9.9 s. |
| **A slow ship** | Five of the calm return's slowest ten shared the slowest machine, and two more had one that took 1.5 times the median. The last took 6.4 core-seconds, and 2.9 s after its last byte. |
| **A lost source** | 30 ships lost theirs, and had their bodies after 6.5 to 13.7 s. 21 fell back on another relay, 1.5 to 2.3 s after the loss. Nine had no fallback, and took 2.9 to 3.3 s. |
| Both of the last two | The second slowest with losses lost its relay, had no fallback, and was on the slowest machine. It took 13.6 core-seconds. |

Of the nine, four were fed by the primary, which names no relay to a ship that it takes. The other five had joined a relay without the primary's word, as I infer from the trials below.
A ship dials a relay from its list now and then, in case the primary is down, and waits only 0.2 s for the primary if that relay answers first.

**A fix that failed.** A search was meant to keep twelve dials, but each turn of the last relay adds some, until it has up to 90 of the last 10 s. An old one to a relay may then open first.
I held it to twelve (17c4d834). These are 20 ships among 50 followers, on one machine at a load average of 90 to 190. The last two pairs ran side by side.

| As it is; with twelve dials | First pair | Second | Third | Fourth |
|---|---:|---:|---:|---:|
| Ships with no fallback | 7; 3 | 8; 3 | 5; 10 | 7; 12 |
| The median ship joined, s | 1.6; 1.9 | 0.9; 1.4 | 3.0; 4.2 | 3.4; 4.0 |

Twelve dials last about 1.2 s, which I take to be too short once handshakes are slow. So it was not kept.

### The other figures

| Figure | Target | Calm | With the losses |
|---|---|---|---|
| Commits' p99 | Twice the 19.5 ms at rest | **40.1 ms.** The primary made three bodies, for the four ships that it took. | **847 ms,** which is the takeover |
| Relays' reads' p99 | 30 ms | 26.6 ms, from 21.4 at rest | **96 ms.** The ships' were the same, and both medians rose to 21 ms, so I infer a slow driver. |
| Others out of step | None | None of 750 | **224 of 675,** for up to 1.2 s. Their lag reached 3.2 s: the silence of 1.5 s, and a new place from the new primary. |
| Thrown away | Nothing | Counted as 9.7 MB | Counted as 907 MB |

**Both counts of bytes thrown away were the benchmark's mistakes,** since mended. It took a long delta for lost when a short one followed and its samples missed the version between. It also took bytes that had yet to be read for a new start.
The bytes that ships received are a sound check: 19.4 MB at the median and 21.1 at most when calm, and 19.9 and 23.8 with the losses, after an absence that was 3% longer. So no ship started over.
A ship that moves still loses the chunk that it was receiving.

## What stands in the way

- **Calm, the target leaves the slowest ship 0.4 s over the median one.** These machines differ in speed by a factor of two, and a relay has none to spare. A ship needs 3.4 s to judge a source, or 6.8 while that says it is encoding, so no move comes in time.
  It would take relays that are ranked by their spare processor time, or a body that costs them a third less. Neither helps a ship that is slow itself.
- **With losses, the target is below what a lost relay costs.** It is lost at 1.5 s, the quickest ship had another at 3.0, and the rest of the body takes 3.1 s or more. The first of those 30 had its body at 6.5 s, and the tail adds 0.4.
  Only a second source that is greeted and encoding beforehand would gain over a second, at twice the relays' work.
