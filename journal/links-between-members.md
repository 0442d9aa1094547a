# Long and narrow links between members

## A round trip of 100 ms

A pair's commits took 1.5 round trips. A batch is what has arrived, which at 15,000 a second is a commit or two. So the 64 places went in a few milliseconds, came back together
a round trip later, and went again. Every commit in between waited half a round trip on average.

More places would cost each rehearsal more, since it reads through all that are ahead. Pacing by the clock needs a timer and the round trip. Neither was built.
Now, beyond 32 batches, the next waits until it has a 32nd of the commits under way. Below that nothing changes.

`bench catch-up --members 2 --member-link 1000/100 --size-mb 20 --hold 3 --shifts 0.0003 --paced --rate 15000 --link fast`, alternately, on four shared cores, 3 s each from idle:

| | Before | After |
|---|---|---|
| Commit p50, ms | 155, 152, 156 | 109, 108, 108 |
| Commit p99, ms | 220, 231, 224 | 184, 163, 176 |
| Written by the primary in the whole run, MB | 125, 122, 119 | 164, 159, 162 |

The cost is a third more bytes written, presumably because batches that are spread out share fewer syncs.

## 9.6 kbit/s: not fixed

Bytes were counted in the tests' proxy, with TLS and without TCP's headers. The link carries 1,200 a second each way.

| What | To the standby | Back |
|---|---:|---:|
| Idle, each second: 13 heartbeats of about 135 bytes | 1,870 | 1,700 |
| Each reset: two handshakes | 1,290 | 1,290 |
| The script's 1,000 commits with IDs | 26,170 | 264 |

| Bytes a second, at a round trip of 600 ms with no resets | 8,000 | 4,000 | 2,400 | 1,200 |
|---|---:|---:|---:|---:|
| Commits of one client in 10 s, of 16 possible | 16 | 15 | 12 | 2 |

So heartbeats fill it. But "repeat nothing that is unanswered" would not pass the script, and was not built:

- Its 40 s carry 48 KB. Commits and six resets take 34 KB, and dials of about three round trips waste the time of another 13 KB, with no heartbeat at all.
- A message arrives whole or not at all, and at most 8 KB pass between two resets. Entries would have to be cut to the link's measure, or resumed.
- One heartbeat for each round trip breaks the 600 ms lease of three members from 300 ms on, and a standby takes 750 ms of silence for a lost primary.
- Joins and polls repeat every 150 ms, and a link without an answer is dropped after 1.5 s.

It would take times that the members agree on, and packed entries that resume. That is a design, and no patch.
