# One body for a crowd, whatever breaks meanwhile

## The problem

[Copies](copying-bodies.md) made the primary's work independent of a crowd's size, but not the number of bodies, and each body crosses every link of the upper tree.
Two runs on separate machines showed what was left (about e55d0e28; `voyages` at 2,000 MB, 84 relays on half a core each, 24 ships, a group of three on four cores each; one run each).

| | Slowest ship | Bodies: by the primary, by relays for ships | What the logs showed |
|---|---:|---:|---|
| Calm | 10.9 s, for 4.3 of link | 2, 0 | Ships that began 1.2 s apart all ended within 0.5 s, so the source was the limit. The primary sent 429 MB through a tunnel that carries a few hundred Mbit/s. |
| The primary and 14 relays lose power | 44 s, median 24 | 2, 21 or more | The body went with the primary after 4 MB. Each ship's rest was then its own, made by a relay in 4 to 33 s. |

## Noticing a crowd

Ships that leave over a minute and stay away for 216 s differ by 28% in commits, and a body reached back 15%. But the figure is the slowest ship's, and that one has the oldest base anyway.

| Option | Verdict |
|---|---|
| Always reach back to every absent follower within a half | Not built. In a real fleet some are always away, so every lone ship would pay. |
| Any body that others are reading may cost a half | Not built. Two ships are no reason to make one of them a third slower. |
| Bodies made and sent down beforehand | Not built. To stay within a fifth, one would be made every 14 s and cross every link: seven times the live traffic, for ships that may stay away for days. |
| **Count those who call.** Four bases within a quarter of each other, in 2 s, are a crowd (ef511dda) | Kept. The primary sees the hellos three round trips before any relay can ask, so it also begins the body that much sooner. |

That first version still made two bodies in the simulator, and on the real programs, often with the very same floor and target: one ship had asked before the fourth hello. Such a body is now opened
to the crowd if it reaches far enough, and a relay that is offered a copy which it has only takes note of that (901e04a7).

## The rest of a lost body

| Option | Verdict |
|---|---|
| Start over, always | Not built. At 200 GB it throws away minutes, and a body that is cut for room again and again would never end. |
| **The rest is copied like any body** (ef511dda) | Kept. Floors are per key, so a rest serves everyone whose floors are nowhere lower. The relay lowers the request to the lost body's own floor. |
| Gather the requests for a moment, and take the earliest | Not built. Ships whose own relay died come over a second later. |
| **A crowd's body that broke off early starts over, once** (901e04a7) | Kept. In the run above the ships held between 3 and 6 MB. Each that asked with less than all before it would have begun another body, and those share the primary's cores and link. |

Three more ways led to a relay's encoding, all just when the tree was healing:

- A relay that lost its source cut its copies. Each ship below then resumed by itself, at its own chunk. Now the copy goes on by the next link, and nobody below notices.
- A relay that was cut off, or had no answer in 1.5 s, encoded at once. That is just the time in which a dead source is noticed. For a long body it now waits three times that.
- A takeover leaves a gap in the steps, which relays cross by a short delta. A ship that came to the gap later needed a delta of its own. Relays now keep that delta as a step.

With real processes on four busy cores (300 MB, three ships on two relays, the primary frozen 1.5 s into the return), the rest began 2.0 s after the freeze, as one body for all three. No relay encoded.

## Where the ships go

In the simulator, 900 relays and 300 ships, whose links came back within 200 ms. It has no limit on a machine's processor or on the sum of its links, so these are counts.

| A ship that has long been away dials | Followers that each first-level relay sent a body | Ships that reached a relay first |
|---|---|---:|
| The primary just before each other address (ef511dda) | 4, 4, 6, 6, 7, 7, 8 | Not counted |
| And its old relay only in every fifth round (901e04a7) | No better | 42 of 100, in a fleet of 400 |
| **And the primary just before a listed relay too** (d6e9c852) | 3, 4, 4, 4, 5, 5, 5, 6 | 27 of 300 |

One run each, with the ships' dials reset as their links came back. Without that reset the last had one body, 3 to 7 followers, and 20 such ships. Four would be the least.
With a tenth of the relays lost 1.5 s in, no relay encoded.

Each ship that reaches a relay first adds a branch that the primary has not planned, and learns of only later. I blamed the placement rule, and then the old relay. Counting hellos showed that most had dialled a
random relay from their list, as a follower does once a second after 10 s without a source. The order matters for time too: with a group the primary's turn had come every 1.6 s, and a standby costs three round trips.
The price is that a lone ship, which often reached a relay first, now nearly always takes the redirect's 0.3 s.

The primary's own copies now count too, at half a relay's, so a small crowd takes few of its branches. That was not measured.

The same runs found two faults.

- **Orphans pushed the relays down.** The primary took every ship whose body it had, and was then over its capacity. Ships in a body cannot be moved, so it moved its relays: of 400 followers, all but the ships ended up below one relay, six levels deep.
- **The list of followers came before the data.** Each returning ship changes it twice. At 10 kB/s one ship got 127 kB of it and nothing else, since it left each relay for sending no data.

## Against bd0e122, on one machine

`convoy --size-mb 60 --rate 900 --followers 22 --returning 10 --link 5/100,loss:0.5`, with `--max-children 4` on every node. Each pair ran side by side on four cores and one disk of a machine at a load average of 60 to 90.
So the counts are exact and the times are poor.

| Seeds 7101, 7102, 7103 | bd0e122 | d6e9c852 |
|---|---:|---:|
| Bodies by the primary | 2, 2, 2 | 1, 1, 1 |
| MB that it sent, steps included | 4.6, 4.8, 4.0 | 3.6, 3.0, 3.5 |
| MB to the median ship, steps included | 0.78, 0.77, 0.79 | 0.86, 0.86, 0.83 |
| The slowest ship, s | 5.6, 8.5, 6.5 | 7.8, 10.3, 8.0 |

The new build was slower in all three, in joining and before the first byte, and I did not find out why. Ships of both waited seconds for the disk. With five ships and the files in memory, one pair took 2.56 s before and 2.12 s after.
Ten ships of the new build alone on that disk took 2.28 s. Those two runs made two bodies, since so few ships are not a crowd until the first has its own, and in the second one relay of six got five ships.

**With the files in memory, that did not repeat.** The same command with `--lead-in 25 --dir /dev/shm`, side by side on four cores each, at a load average over 100:

| Seeds 8201, 8202, 8203 | bd0e122 | About a82519a9 |
|---|---:|---:|
| The median ship, s | 2.74, 4.24, 2.76 | 2.67, 4.45, 2.55 |
| The slowest | 3.00, 4.47, 2.93 | 2.92, 6.01, 3.02 |
| Its time to join | 1.0, 0.4, 1.2 | 0.9, 0.5, 1.2 |
| And then to its first byte | 0.0, 0.0, 0.0 | 0.3, 0.6, 0.2 |
| Bodies by the primary | 2, 2, 3 | 1, 1, 2 |

Two other benchmarks shared the cores during the second pair. The first byte does come later in all three, and I did not trace why. No pair was run on a quiet disk, so a cost that only a disk shows is not ruled out.

## At 1,210 followers

On 119 machines at 15da92eb, before the last change to the dials; `voyages` at 2,000 MB, where the link needs 4.4 s. One run each.

| | Median, slowest | Bodies for the 300 ships | Others out of step |
|---|---:|---|---:|
| Calm | 7.5, 11.0 s | One | 1 of 910 |
| The primary and 98 relays lose power | 12.8, 29.6 s | The first, and two rests. None by a relay. | 480 of 812, for up to 1.2 s |

The first body broke off after about 100 chunks, so all took a rest. But a ship rebuilds a delta of that size in memory, and can build only on a part that it has staged. So each did its first part again, on disk, and staged the rest too.
After the last byte that took 2.6 s on average, and 7 to 9 s on one slow machine, which had the six slowest ships. I had counted only the link. A crowd now starts over within 192 chunks, which keeps it in memory and costs each ship
up to 30 MB. **Its gain [has not been shown](#trying-to-measure-the-new-start).** Better would be to go on in memory, but the step in the follower's log would then have to hold two bodies.

### Trying to measure the new start

Losing relays alone loses no body, so the primary must go too, while the ships hold 65 to 192 chunks. I ran `convoy --members 3 --kill-relays 0.1 --kill-primary` with three relays and one-core ships, beside a build with the old limit of 64.
Each had four cores of a full machine, where a body was encoded at 1 to 7 MB/s. One run each; no answer was wrong in the five that reached the final check. The sixth ended before it: the switch back to the old primary was refused, since that member was not in step. I did not trace why.

| Seed | Workload, ships | The primary froze after, s | The slowest ship: limit 64, limit 192 | Bodies by relays |
|---|---|---:|---:|---:|
| 8401 | `freight`, 500 MB, four shifts; 4 | 3 | 19.2, 20.6 s | 1, 0 |
| 8402 | `rewrite`, 130 MB; 4 | 4.1, 3.5 | 20.6, 20.2 s | 0, 1 |
| 8403 | `rewrite`, 100 MB, three shifts; 6 | 6 | 24.2, 39.0 s | 3, 5 |

**These settle nothing.** The starved encoder set the times. The first pair broke off too early for the limit to matter, and in the second neither build seems to have started over. In the third, relays encoded for their ships,
probably since no copy came within their patience, and I do not know whether the limit had a part in the 39 s. The target of 10 s stands at the 29.6 s above.

## What is left

- **The link's share.** On one machine, with a core for each of six ships, the slowest took 5.7 s (ef511dda): 1.1 to join, 4.2 for a body that needs 3.2, and 0.4 after it. Six round trips of joining and TCP's start are
  about 1.5 s that no tuning removes, and among 300 ships some lose a packet of a handshake. Beyond that, the slowest ship is the one on the slowest machine.
- **`dispatch`** is bound by the ship's one core. At 700 MB, with the rate and the link scaled alike, ships took 11.7 s for 8.0 of link, and 5 s of a core, which would be 14 at full size. At full size on one core, they were not in step after 20 s (ef511dda).
  A later run says otherwise. One such ship at 2,000 MB, fed by the primary, took 16.3 s where its link needs 7.6, and used 0.42 of its core (about a82519a9, seed 8105). The body took 12.0 s to come from a primary on three busy cores,
  and the commits since took 3.6 s. That is 2.1 times the link, against a target of 2. No convoy of them was run.
- **The field crowd** has [its figures](figures-of-0.4.0.md#a-crowd). A late relay still [sends a chunk a tick](the-convoy.md#a-relay-that-sends-a-crowd-its-bodies), even if it is late for its disk, and that may be too strict now.
- A relay that is loading still gets the rest of its own snapshot alone.
