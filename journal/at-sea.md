# The case at sea

## First figures

`tidemark bench at-sea --followers 306 --seconds 30 --lead-in 20 --seed 4101 --dir /dev/shm`, at the commit "Let the benchmark's proxy give up with its
caller". One run, with six relays and Reno, on 32 cores that other work shared. None of 1,487,619 answers was wrong.

| | Target | Measured |
|---|---:|---:|
| Mean ship, kbit/s | 15 | 9.9 |
| Busiest ship, kbit/s | 30 | 21.1, and 36.5 in an earlier run |
| The primary's cores for 300 slices | 0.2 | 0.00, and 0.10 in that run |
| Relays out of step | 0 | 0 |
| Return: median, p90, s | | 13.5, 20.0 |
| Slowest return, s | 35 | **Failed:** 35.05, 68, and one ship never |

The two slowest had their deltas after 23 and 34 s. What failed them is a later step that came over 15 s old, which restarts the 60 s that a ship must stay in step.
While in step the lag's p99 is 11.2 s, and its maximum was 19 s. A busy ship's step is about 25 kB, or 17 packets, which leaves under 3 s for losses.
My guess is a lost last packet, or a first burst that overflows the queue of ten packets. Neither has been traced.

## The tails

I logged every packet of the benchmark's link, for the 30 busiest ships at 600 MB and three shifts. One run showed
four faults. The machine was busy, and each figure here is from one run.

1. **A step left as one burst.** Of 17 packets the queue held 12. The five that it dropped were the last, so no later
   acknowledgement showed the loss. The full queue had also doubled the round trip, so the timeout was 2.8 s, and TCP then began
   again from one packet. That step took 6.6 s where the link needs 1.7. It was BBR, with a rate that it had learnt while seeding.
2. **The old link woke up.** A ship that is back within 90 s dials anew, and meanwhile its old connection gets an acknowledgement
   and sends 55 kB of steps that nobody will read, into the same queue as the new body.
3. **The primary won the race** of dials half of the time, and sent the ship to the relay whose finished handshake it had just
   closed. That costs three round trips.
4. **A dial that had waited** for the link made the round trip look like 5 s, and a frozen node then had 30 s to answer the hello.

| Change | What it gained |
|---|---|
| `NarrowPace`, with a filler behind each step. Not measured apart. | The lag's p99 fell from 14.2 s at 0.5% loss to 11.4 s, at 0.5% and at 2%. |
| A stalled link is reset when it is replaced | Seen in the trace, and not timed by itself |
| The call to the last relay is kept while the primary answers | The busiest ships join in 2.4 to 3.2 s, where it was 2.5 to 5.6. |
| The best packing, from a far slice's second chunk | 0.37 MB for 0.39, or 0.9 s. That run's ship was also 3% less far behind. |
| Reno once the link has shown a queue | The body took 1.10 times its payload's time for 1.18. The trace had shown BBR idle for 0.8 s in every 10. |

### The pace

| Rule | Outcome |
|---|---|
| A fixed window | Not built again: see [thin links](thin-links.md). It suits one length of queue. |
| The kernel's `SO_MAX_PACING_RATE` alone | Not tried alone. It spares a connection's first ten packets, and halves the gap after any pause. It is kept beside our own timer, since it also spaces what is sent again: 1.26 times a transfer's size for 1.30, one run each. |
| Raise the rate by a growing share in each round without a queue | The answer comes two rounds late, so it reached twice the link's rate and overflowed every ten seconds. 500 kB took 39 to 40 s. |
| **A gain of at most 1.2 over the rate at which packets arrive; double only if that has risen** | 36 to 39 s, where the link needs 33 and connecting 1.4. The spacing of acknowledgements gave the link's rate to within 3%. |
| And at most three packets beyond what that rate keeps in flight | Added since the queue still reached 0.9 s before the rate fell. Not timed by itself. |

Starting every long link paced made me fear for the geostationary one. A full packet takes 94 ms longer than the handshake's on
a narrow link, and no longer on a wide one, so the first acknowledgement now lets a wide link go. 5 MB then took 9.5 to 15.6 s, and 9.3 to 15.7 s
with the pace off, in four runs each. One version fell to 1 kB/s when a first burst was lost before it had any sample, so a cut now at most halves the rate.

The filler is 87 bytes, a quarter of a round trip behind a step. Without it a lost last packet waits for TCP's probe, which took 3 s in the trace.

### At full size

[figures-of-0.4.0.md](figures-of-0.4.0.md#at-sea) has the two runs of 300 ships: 34.4 s, and 44.7 s with two relays frozen. They were not
alternated with the earlier commit, whose run is at the top. Two more, with only the 12 or 8 busiest ships, took 36.2 s before the last two
changes of the table and 34.1 s after them.

With 2,000 slices of 256 ranges the lag reached 16.7 s on loopback. I did not trace it. All fall due together, and the cores
that they cost come to 2.7 s of signing and then 2.9 s of each relay's work in every 10 s, which would explain it.

### What is left

At full size the busiest ship, which leaves first and is 1.3 shifts behind, gets 0.37 MB. So its link needs 23 s, and not the 18 of
one shift. Joining takes 3 s, headers 2 s, and the three steps since 5 s. That leaves about a second of the 35, which one lost
handshake would take. These were not built:

- A target that is signed afresh, and not up to 10 s old. I compute half a second.
- Two packets to a TLS record: 0.3 s.
- One chunk for the whole delta, which might pack a few percent better. A ship that lost its relay would then lose all of it.
- A delta against the ship's exact base, from a clipped tree that the relay keeps. It is the only large gain, since at 10 s such a step is a third of a delta.

## PostgreSQL

`tools/measure-postgres-slice VOYAGE 2000 4101`, on 18.6: logical replication with a row filter, for one shift of 216 s.

| Voyage | On the wire, MB | kbit/s | Its messages through zstd, MB | kbit/s | Return at 128 kbit/s, computed |
|---|---:|---:|---:|---:|---|
| The busiest, 0 | 21.7 | 803 | 3.29 | 122 | Never; compressed, over an hour |
| A mean one, 64 | 7.2 | 267 | 1.06 | 39 | Never; compressed, 95 s |

## The workload

Giving each of `freight`'s shipments a voyage would not do: the one hottest container takes six times the mean voyage's commits, where the busiest voyage
is to take three. So each voyage is a `freight` of its own, with sizes that fall by a power law.
