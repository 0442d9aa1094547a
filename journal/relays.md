# Relays, against feeding every follower from the primary

## The problem

Live steps are encoded once, so a follower costs the primary little processor time, but each costs a copy of the bytes.
At 1.8 Mbit/s each, 1,200 followers would need over 2 Gbit/s, and a returning crowd would have the primary encode its
bodies beside the commits.

## On separate machines

Direct fan-out is the same code with `--max-children 2000` on the primary. These are single runs on the same 58 virtual
machines at 7d8b871: `freight` at 1,000 MB, 15,000 commits/s, an 8-core primary and 57 one-core followers, 18 of them
ships. The tree had `--max-children 3`, to make it as deep as 1,000 followers make the default one.

| | Direct | Relays, five deep |
|---|---:|---:|
| The primary sends, steady | 103.7 Mbit/s | 5.4 Mbit/s |
| Its cores, against no followers | 1.19 against 0.81 | 1.06 against 0.77 |
| Commit p99, against no followers | 7.3 ms against 4.8 | 5.9 ms against 6.6 |
| Lag p50 and p99, whole fleet | 60 ms, 169 ms | 62 ms, 141 ms |
| Seeding all at once: the last is in step after | 22 s | 106 s |
| The primary sends meanwhile, and its commit p99 | 852 Mbit/s over 48 s, 27 ms | 31 Mbit/s over 73 s, 6.3 ms |

The primary's bytes are 1.82 Mbit/s for each follower that it feeds, in every run, so 1,200 direct followers would need
2.2 Gbit/s. Five levels cost 2 ms of lag at the median, since a relay forwards a step before it applies it. I had expected
direct fan-out to win on lag and lose on processor time; neither is clear of the noise at this size.

Direct fan-out wins by far on a cold start. Each level of a tree has to finish loading before it can encode a snapshot for
the next, which takes a one-core relay 10 to 50 s beside the live stream. Forwarding a snapshot as it arrives would remove
that, and came later: see [copying-bodies.md](copying-bodies.md).

The relay column's steady figures are from the 53 s after the ships were back. The ships' return does not compare the two,
because a primary that is encoding sends the next ship to an idle relay even when it has room. In the direct run 17 of 18
went to relays. The table below compares it, from before that rule.

## On one machine

One run each at 6699925, on one shared 32-core machine under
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

On separate one-core machines a follower takes 0.3 to 0.5 of its core, and a shift's delta at 1,000 MB takes 1.6 s to send
if the relay has the rest. A relay that falls 250 ms behind slows to one chunk a tick, and then takes 8 s. That sets the
slowest ship.

| Single runs | Commit | Followers | Slowest ship in step | Longest lag of a relay |
|---|---|---:|---:|---:|
| Ships may go straight back to their old relay; two did, to the same one | 9575f2f | 18 | 9.3 s | 1.22 s |
| A source that is encoding sends the next ship to an idle relay below it | 0086dd7 | 20 | 4.2 s | 0.45 s |
| The same, but one ship got a relay whose core also carried the driver's traffic | 7d8b871 | 57 | 11.3 s | 1.92 s |
| The same; two relays with no idle relay below them got two ships each | 399f863 | 134 | 14.5 s | 1.10 s |

In the last run the slowest two ships' bases were 7% apart, and the aim was 15 s for 300 ships. So no relay may get two.

| Way to avoid a pair | Verdict |
|---|---|
| Let the first body reach further back, so that the second ship shares it | Not built. It costs every lone ship bytes, and suits only a stagger as narrow as the benchmark's. |
| Give encoding a different thread priority | Not built. A body is 0.8 to 1 s of processor time on a fast core, and the relay is saturated either way. |
| Let a busy relay turn away a redirected ship | Not built. Refusals would cascade in just the crowd that matters. |
| The ship gives the primary a head start before its old relay, and the primary ranks idle relays before near ones (76e496a) | Chosen. About half of the ships had been reaching their old relay first, so the primary never saw the whole crowd. |

| Single runs | Commit | Ships | Relays with two | Median and slowest in step |
|---|---|---:|---:|---:|
| 20 followers | 17799a6 | 6 | 0 | 3.6, 6.2 s |
| 150 | 17799a6 | 45 | 0 | 3.9, 11.3 s |
| 999 | dd69784 | 300 | 0 | 4.2, 13.3 s |

I had guessed that one ship to a relay would bring the slowest to about 6 s. It did not, because the tail is the slowest
machine: the worst relay used 0.6 of its core before its ship came, and took 9.5 s over one delta.

## Losing relays, at 999

The aim was 5 s. With 150 followers the relays went at once, and the worst follower took 3.7 s. With 999, the cut took 6 s to reach all
70. Depots took up to 4.1 s and ships up to 7.6 s. The logs show the worst ship leaving its silent relay for one that fell silent
within a second. It waited out two silences of 1.9 s and two redirects of 0.7 s, and then had to catch up.

The other design is a shorter silence. I tried it in the simulator at dd69784, with a throwaway test: 699 relays, 300 ships at
100 ms, 70 relays chosen at random, three seeds each. The simulator's processors are free, so it shows the waiting alone.

| Longest time without a new version | Relays lost at once | Lost over 6 s |
|---|---:|---:|
| `silence_limit` 1.5 s | 2.6, 2.6, 2.6 s | 2.8, 4.2, 3.5 s |
| 0.75 s | 1.8, 1.8, 1.8 s | 1.9, 2.2, 2.3 s |

So halving it would take about 2 s off the worst ship, which would still miss. I kept 1.5 s. Two lost packets in a row hold a real
link for 0.6 s, every needless move makes the tree deeper, and I had no second large run in which to see that cost.

## After the primary restarts

A killed primary comes back with commits that it had made durable and not yet sealed, so no step leads from its followers'
version. Its own followers took a delta. Relays forwarded only steps, so each level applied the delta and then encoded
another, while the clients' backlog of 7 s arrived. A relay that was over a second late also never returned a follower to
steps, because a step's age counted from its arrival there.

| Single runs | Commit | Depth | In step after the primary serves again, at worst |
|---|---|---:|---:|
| Each level encodes its own delta | 9575f2f | 2 | 6.1 s |
| The same, but a follower that is behind on steps gets bodies | 0086dd7 | 2 | 1.1 s |
| A delta of up to 2 MiB is forwarded as a step; lateness does not count against a step | 7d8b871 | 7 | 0.5 s, and 3.0 s for one of 57 |

I wrote the forwarding (73c248d) from the first run, before the second was in, and the second shows that two levels did not
need it. No deep tree was measured without it. In the simulator it takes the relays' bodies after a crash from three to none.

With 999 followers at dd69784 the median was 0.2 s, and the worst 5.2 s, on a relay that had itself restarted 24 s before. The eight slow ones
fell behind under the clients' backlog of 6 s. After the primary lost power the worst was 7.4 s. Its followers then wait
out a silence in place of a reset, relays stay cut off for longer, and about 150 followers changed source as it returned.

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
- With the primary down, a relay followed one that was behind it, which the rule against cycles then kept from catching
  up, and other followers hopped between the two every 1.5 s (6d63b7c). The history checker found it.
- The tree does not get shallower again. With three children each, losing three relays took it from five levels to seven.
  That cost 3 ms of median lag, so I left it. At 999, five faults took it from four levels to twelve, for 5 ms. An orphan
  brings its whole subtree to the first free place. Over links with real delay this is the next thing to fix.
- A cut-off relay turned away a follower that was ahead of it and kept no note, so `promote --peers` dropped an acknowledged
  commit that only that follower held (3db0df2). The history checker found it.
- A cached snapshot from before a restore was shared with followers that could only refuse it (17799a6). The checker found this too.
- A follower with eight unpacking threads had 19 threads and 53 to 80 MB after a seed of 20 MB, though one thread
  rebuilds. It has two now (9f9f972).
