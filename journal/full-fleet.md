# A thousand followers, with sources that encode

## The question

[On 0.5.0](0.5.0-full-fleet.md), 250 ships among 1,000 followers at 2 GB were in step after 8.0 s, and after 12.0 s when the primary and a tenth of the relays were lost. The targets are 5.5 and 7 s, with no bytes thrown away.
Since then relays [make their own ships' deltas](who-encodes.md), and joining is cheaper. One machine cannot hold a thousand copies of the data, nor give each relay its processor. So only many machines can say:
does the slowest ship now meet the targets, and if not, what does it wait for?

The benchmark has not run with more than 15 machines. So a pilot with a tenth of the followers goes first.

## The run (59cf79c6)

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

## Why the last were last

The logs of 180 ships were read. Those of the other seven machines were not fetched.

| Cause | Evidence | What has changed |
|---|---|---|
| **The ship's processor** | A ship spent 6.2 core-seconds, and the median one applied for over 4 s after its last byte. The ten slowest shared one machine, on which each got 0.4 cores. | [A delta is built in memory on any number of cores](a-ships-processor-time.md), which halved that time on one machine. |
| **The relay's machine** | In the calm return 32 bodies took over 6.5 s to arrive, where most took 3.3 to 4.5. They came from 11 machines of 75. The worst fed seven ships from its ten relays, in 9.4 to 13.0 s. | The primary spreads a crowd over hosts. |
| A lost relay | Its ships had another at 4.1 to 5.6 s, which is 2.6 to 4.1 s after the loss. They waited out the silence, and then asked the new primary. | They [fall back on another relay](breaking-the-choice-of-sources.md#a-lost-relay) after about a second. |

In the second return only four of those bodies were slow, all from one machine, though most ships had the same relays. So I infer that the first was also slowed by relays that had never encoded, and had to fill their caches.

A host now counts as crowded once a third of its relays make a delta. A finer measure would take most ships from their last relay, and cost each two round trips. It helps only where relays share an address.
To rank relays by their spare processor time would help everywhere, but needs a new field in the reports, and was not built.

## The other figures

| Figure | Reading |
|---|---|
| 23 and 155 MB counted as thrown away | Mostly the benchmark's mistake, since mended: it took a kept part for lost whenever another body followed. A ship that moves really loses the chunk that it was receiving, about 0.4 MB at most. **So "no bytes" is not met to the letter.** |
| 486 bodies for 250 ships, after the takeover | I infer that relays crossed the takeover by a delta, which left a gap in their steps, so that most ships needed a second, short delta. The time from applied to in step was no longer than in the calm return. |
| Commits were 6.5 s late after the takeover | The quorum then needed a standby with 63% of its machine stolen. The takeover itself took about 1.8 s. The driver keeps only 256 KiB under way, and never made the time up. So ships had fewer commits to follow, which flatters that return. |
| 51 relays out of step, for up to 0.5 s | That takeover and the search for the new primary together passed 2 s. |
| Relays' reads had a p99 of 45 ms, against a target of 30 | It was 47 ms before the return, so the return did not cause it. |

## What stands in the way

**Nothing above has been run at this size since the changes.** By the second return's figures, a ship that keeps up with its link has its body at 4.5 to 5 s, which leaves half a second for the target of 5.5.
So the slowest of 250 can meet it only if no ship and no relay is short of processor. A ship whose relay is lost needs about 1.5 s more.

For the next run, `--ship-machines` gives ships machines of their own: 50 of them leave each ship 1.6 cores. `ship_cpu_s` is the median ship's processor time.
