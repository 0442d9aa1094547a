# Every follower converges, and tells its true lag

## A source's memory

Sixty slow followers resume a snapshot of 200 MB after a restart of the primary, whose cache is 64 MB. It took 530 MB.

| Option | Verdict |
|---|---|
| Share one body among those that resume | Each would repeat up to the whole distance to the last of them, against the promised 10 MiB. |
| Cap the encoders | Slow links would hold the turns for hours. |
| Encode a slice for each, and end the body | Each slice begins with the changes to what is built, so under load it may never get further. |
| **One limit for all chunks, and encoders that free their buffers between chunks** | Kept: 111 MB. A rested encoder reads its parents again for each chunk. |

Bounded memory and "no follower waits for another's link" conflict once the next chunks of all bodies exceed both the spools' room and the limit. At first all bodies had the one limit, and 16 slow followers of 8 MB values held up a synchronous
commit for 13 s. So it now stops only bodies for one follower alone. Shared ones go on to four times as much.

Resumed bodies join a version that another body holds. My first version rejoined the very version that had just been ended for keeping too many pages, and the simulator showed four followers
that were cut off every few seconds. Such a version is no longer joined.

## Proofs below a relay of 0.1.0

Never saying `in_step` there would have been true, but followers would have left such relays during an upgrade. A challenge is the one question that 0.1.0 passes to the primary, so the ping travels as one.
It costs the primary a signature a second for each such follower, and takes that follower out of the count for `--sync-followers` until its next confirmation.

## Late reports

| Option | Verdict |
|---|---|
| Date reports by the stamps of pings | A clock that stood still looks like a slow link for good. |
| Date a report by the last pulse that its sender had read | A full link toward the follower would make it look silent. |
| A source dates by its own pauses, and asks a suspected original for a sign of life | Kept for older followers. It misses a stall of the link. |
| **Keep the best lower bound on the offset of the two clocks, from all pulses of the link** | Kept, with protocol 3. It decays by 100 ppm, and a report from the future lowers it, so a stopped or drifting clock is put right by the next pulse or report. |

At first every pulse had the stamp and the news of the list, 22 bytes more. That stopped a snapshot on a link of 9.6 kbit/s, which pulses already fill to over a third. Now one pulse for each ping has them.

## What an heir knows of the others

| Option | Verdict |
|---|---|
| Infer it: the primary would have changed the list if one had been silent for 10 s, or 10 s late | Replaced. The bound was 20 s at best. It was false after a pause of the heir, and below a relay of 0.1.0, which passes no list on. |
| The same, from the proven date of a heartbeat | Not built. It still assumes that the list arrived with the heartbeat. |
| **The primary states the oldest report and the worst lag, for one named state of the list** | Kept. It is true whenever it is read, and about 2 s old in a sound fleet. Below an older node the bounds date from the list's last change. |

## Listed relays

Remembering only the last relay fails when that one is down too. So a follower tries all in its list, after 10 s, which leaves short outages to the tree's own rules. The list does not say which relays have a pace
or a cap, so a follower may borrow a ship's relay. It therefore asks its own addresses again every 20 s.
