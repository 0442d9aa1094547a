# Trying to break the choice of sources

The reader had written none of [judging](judging-a-source.md) or [placing](placing-ten-thousand.md). The verdicts are model-labelled. All times are single runs on one machine at a load average of 10 to 230.

## Trials

Real processes: a primary, three relays and six ships under load, each source behind a link of its own. Every trial ended with one root on all nodes.

| Fault | Before | Now |
|---|---|---|
| A relay runs for 20 ms in each 1.4 s | Its ships left within 20 s, and were late for up to 8% of the time. | |
| It runs for 3 ms in each 0.3 s | They stayed, with a lag under 1 s. | |
| Its link carries 80% of what they need | They left within 10 s. | |
| Every relay freezes for 2.5 s in each 4.5 | 6 to 8 moves a minute, late for 1% of the time | 4 to 6, and 2 to 4% |
| A ship freezes for 2.5 s in each 2.8 | It stayed. | |
| The primary freezes for 2.5 s in each 4.5 | One ship moved twice. | |
| **Every relay is slow for a while, and the primary's link has room for five** | **The whole fleet was still late 150 s afterwards.** | In step after 23 s |
| **The relays are slow in turn, for 20 s each** | **Half the ships stayed with a slow relay** in two turns of six. | One ship did, in two turns. |
| **Ships return by satellite, and their own link is the limit** | **Six ships moved five times,** and took 28 s at the median and 31 at most. | One moved. 20 s, and 31 for that one |
| **A ship's relay and the primary freeze during its body** | **It had another source after 20 s.** | 1.6 s |
| Relays, ships or the primary of 0.5.0, in four of these | | Nothing was stuck. Ships of 0.5.0 stay with a slow relay, as they did. |

## A primary that is the limit

Ships that complain come to the primary, up to twice its places. If that fills its link, every relay falls behind. It gave followers back only to a relay that was in step, so it never did.
A short dip in its own link could do the same: a relay whose pulses were stuck behind data seemed cut off, and the primary took its ship as a last resort. That cause is inferred.

| Option | Verdict |
|---|---|
| Never take a ship beyond its places | Not built. With one relay, and that one slow, the primary is the only cure. |
| Close the links of those that are too many | Not built. One with part of a body is taken back at once. |
| **After 10 s over its places with no relay in step, advise them to go to late relays** | Kept. A follower that is late itself now takes such advice. One of 0.5.0 does not. |

## Complaints that outlast their cause

A complaint marks a relay for 5 minutes. Once all were marked and the primary was full, a ship was offered nothing, though only its own relay was slow by then. For steps it now gets a marked one.
Its own waits still stop circles: with every relay slow, no ship moved more than twice in 45 s. So a ship that has just moved twice waits about 48 s for a third move.

## A lost relay

A ship waited 1.9 s, since its own link might be down, and then needed the primary to name another relay. A new primary knows no relays until they have called it.

| Option | Verdict |
|---|---|
| Search sooner | Not built. The ships would reach a new primary before its relays do, and it would encode for them all. |
| Take relays from the list of followers | Not built. The list does not say which are free, near or metered. |
| **Keep the two other relays that the primary offered, and dial both after 0.6 s and a round trip** | Kept. A handshake that succeeds shows that its own link works, and any byte from the old relay calls it off. |

The primary offered the same two to most of a crowd, so it now counts its offers. A relay that does not answer a hello is also given up sooner, if the ship has others to try.
In a convoy with a group, two ships had another source 1.4 and 1.7 s after the loss. One ship in a hundred of those that lose their relay will find both others lost too, and takes the old way.

My first version forgot those relays whenever the ship was answering a question about its rows, which counts as being in step. That is at the start of nearly every return.

## By satellite

A ship expected 3 MB/s unless it had a pace, and a move at a round trip of 600 ms costs 5 to 10 s. From 400 ms it now expects only the rate that kept it in step.
The one move that remained is not traced. In runs whose absences were hurried, on a link of about twice the rate of change, most ships still looked for another source. So a ship that has little to spare, or left during a burst, may still pay for two moves.

## Smaller faults

- A ship that was nearly through its body could still move, if the window had begun before the body. One did so in a calm convoy; that cause is inferred.
- The dial to a ship's last relay was dropped at the next dial to the primary, often just before it would have opened. That cost up to a round trip.
- Beside 1,990 slices, an unpaced ship lagged by 0.3 s at the median and 1.7 at most. The peak came after the database had been idle: its slice had not been signed lately, so it waited in the long round.
  Slices of few ranges now never do. That has not been timed.
- Every node saved its whole list of followers once a second during a return. A long list with no new address now waits 10 s. With 160 followers, the first 4 s of a return took 0.02 processor seconds and 0.7 MB, from 0.16 and 5.6.
  That grows with the square of the fleet, so I reckon 9 s saved among 1,200 processes. **That case was not run,** so it is not known whether this was all of its slowdown.

## The ships at sea

`bench at-sea` at 200 MB with 20 ships, both releases side by side. The earlier 13.9 kbit/s came from a window of only three paces.

| 0.5.0; now | Mean, kbit/s | Busiest | Live bytes over the log's | The return's |
|---|---:|---:|---:|---:|
| 90 s | 11.7; 11.8 | 16.2; 16.7 | 0.28; 0.29 | 0.32; 0.28 |
| 90 s, another seed | 12.2; 12.4 | 17.3; 17.7 | 0.29; 0.29 | 0.30; 0.29 |
| 60 s, with caches of 256 MB | 11.8; 11.9 | 18.6; 18.8 | 0.29; 0.29 | 0.31; 0.27 |

**The bytes are within 3%. The time of a return is not settled.** It depends on where it falls between two signings, and on the machine's load. The medians of six pairs, with 0.5.0 first, were 6.9 and 14.8 s, 7.2 and 6.3, 5.7 and 5.8, 9.1 and 11.7, 4.0 and 4.0, and 10.8 and 6.5.

With 60 ships on two relays, the first byte came over a second after joining in most runs, against 0.3 s in 0.5.0. The relay's reason was mostly `comparing_values`. I took that for a round trip of 700 ms, but asking only about large
changes left most of it, so I dropped that. It may be the surveys, which wait one at a time for workers that are packing other ships' bodies. In one run two ships took 20 and 23 s after their old links woke. That did not recur among 300 more, and is not traced.

**The small TCP window** was not seen in [the run of 1,000](full-fleet.md), but ships that were short of processor would have hidden it. `BbrWatch` is unchanged.

## Tests that others had changed

| Test or commit | Verdict |
|---|---|
| `Copies.AShipKeepsARelayFromItsList…` | **As strict for that rule.** It tells the ship that its link is thin. With the defaults a ship would try two other sources first, by design. |
| `Shape` | **As strict.** Two tests of crowds now cover only snapshots, and deltas have new ones that allow a relay one ship. |
| `Judging`, `Dialling` | **As strict for the new rules.** Each old case has a row. |
| `largeFleet` | **As strict.** Its rows only gain a field. |
| `ended_steps_make_a_pace_cost_more` | **Weaker.** Its limits are the same, but idle cores hide a real fault: a starved primary still sends a paced follower a hundred times the bytes. |
| 59cf79c6 | Sound. It changes only the cause that status gives. It had no test of its own, and now has a row in `Judging`. |
| d78ab43e | It changes no test. A standby must get three times the primary's share of a core, so between a third and a half of a core only a faster disk can win. |
| `copy_test` | The bound on the primary's bodies, when a snapshot goes with it, is back. Relays may make one rest for each ship, where they made none. |
| `convoy_test` | No relay may now make more than one body. A twin, whose relays read their disks, again allows them none. **It allows the primary five bodies, where 0.5.0 made three,** since that is what it makes. |
