# Relays, against feeding every follower from the primary

## The problem

Live steps are encoded once, so a follower costs the primary little processor time, but each costs a copy of the bytes.
At 1.8 Mbit/s each, 1,200 followers would need over 2 Gbit/s, and a returning crowd would have the primary encode its
bodies beside the commits.

## Measured

Direct fan-out is the same code with `--max-children 2000`. One run each at 6699925, on one shared 32-core machine under
other load, so bytes are exact and times are rough:
`tidemark bench fleet --followers N --returning 0.3N --size-mb 20 --rate 1500 --shifts 0.5`.

| Followers | Shape | Primary sends, steady | While ships return | Primary's cores, steady | While ships return | Depot lag p99 | Slowest ship in step |
|---:|---|---:|---:|---:|---:|---:|---:|
| 20 | Relays | 3.1 Mbit/s | 3.1 Mbit/s | 0.46 | 0.49 | 46 ms | 0.85 s |
| 20 | Direct | 7.6 Mbit/s | 9.4 Mbit/s | 0.57 | 0.57 | 45 ms | 0.54 s |
| 100 | Relays | 3.0 Mbit/s | 3.1 Mbit/s | 0.42 | 0.28 | 65 ms | 1.40 s |
| 100 | Direct | 36.9 Mbit/s | 46.4 Mbit/s | 0.39 | 0.55 | 150 ms | 0.69 s |

With relays the primary's bytes do not depend on the fleet's size. Its processor time differs by less than the noise at
these sizes. Relays cost no visible lag, since they forward a step before they apply it. Direct fan-out wins on a
ship's return: a redirect is another TCP and TLS handshake and another hello, three round trips of 100 ms.

At 9f9f972, 1,000 followers on that machine (1 MB, 10 commits/s, 700 of them relays) formed their tree and were seeded
in 13 s. The primary sent 0.2 Mbit/s. 300 ships were back in step in 3.7 s at worst, with no snapshot and no wrong answer
in 4.3 million. Lag was 0.7 to 1.5 s at p99 for depots, and ships took up to 21 s to stay in step after 70 relays were
killed. A thousand processes were syncing one disk, and the primary's own commits took 0.5 s, so those times say little.

## One relay on one core

Fourteen ships returned at once to a relay held to one core, which other work also used (300 MB, 15,000 commits/s, three
shifts away, one run each). Two bodies served them all.

| | Commit | Relay's own lag, p99 | Slowest ship in step | Primary sent |
|---|---|---:|---:|---:|
| Encoding at full speed | ea1e6c9 | 1.38 s | 6.6 s | 33.4 Mbit/s |
| One chunk a tick while its steps are late | cf328cb | 0.79 s | 5.6 s, of the 13 with a figure | 1.7 Mbit/s |

In the first run five ships went to the primary, because they still avoided the relay that they had lost two minutes
before. A lower thread priority was the other way to protect the steps. I ruled it out because threads inherit it, and
the pools start their threads from whichever thread posts.

## Choices, made on paper

| Question | Chosen | Instead of |
|---|---|---|
| Who picks the relay | The source that is full, from the status rows of its whole subtree | Handing the newcomer down one level at a time, at three round trips a level |
| A cold start, with no relay in step | Newcomers wait at relays that are still loading, so the tree has its shape at once | Letting the primary take all of them and shed them later |
| A relay loses its source | Its followers stay for about 2 s while it finds another | The whole subtree dialling the primary |
| Where a returning crowd goes | One to each idle relay | Sharing bodies at a few relays, which may have one core each |
| Acknowledgements for `--sync-followers N` | Each relay passes on its N most advanced | Every follower's, which grows with the fleet |

## What went wrong

- A follower whose source fell silent dialled that same source first. A hung process still completed the handshake in
  the simulator, so the follower then waited another 1.5 s for an answer. It now goes straight to the primary (c0d39df).
- One corrupted acknowledgement left the two ends of a healthy link disagreeing for ever about what had been sent.
  Silence had a timeout, and a lack of progress did not (50ed114). The simulator found it.
- A follower with half of a body waited for a source to reach that body's version, which only a dead primary had. That
  also blocked a promotion (ea1e6c9). The simulator found this too.
- After a restore, a relay went on offering its last seconds of steps, which led a follower on the common part down the
  abandoned branch and cost it a snapshot. The history checker found it.
- With `--sync-followers 1`, the only holder of some acknowledged commits did not relay, so `promote --peers` could not
  fetch them, and it then took a snapshot. The promotion is now refused (03a3161). The history checker found this too.
- A promotion whose best peer failed part way went on from the second best, with only a warning (db3021a).
- A follower with eight unpacking threads had 19 threads and 53 to 80 MB after a seed of 20 MB, though one thread
  rebuilds. It has two now (9f9f972).
