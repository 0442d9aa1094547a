# The case at sea: first figures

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

## PostgreSQL

`tools/measure-postgres-slice VOYAGE 2000 4101`, on 18.6: logical replication with a row filter, for one shift of 216 s.

| Voyage | On the wire, MB | kbit/s | Its messages through zstd, MB | kbit/s | Return at 128 kbit/s, computed |
|---|---:|---:|---:|---:|---|
| The busiest, 0 | 21.7 | 803 | 3.29 | 122 | Never; compressed, over an hour |
| A mean one, 64 | 7.2 | 267 | 1.06 | 39 | Never; compressed, 95 s |

## The workload

Giving each of `freight`'s shipments a voyage would not do: the one hottest container takes six times the mean voyage's commits, where the busiest voyage
is to take three. So each voyage is a `freight` of its own, with sizes that fall by a power law.
