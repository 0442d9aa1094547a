# Filling a link that loses packets

**Problem.** The benchmark's link ended each TCP connection, so no congestion control ever met a loss. With a link that carries
packets (b1856a4) and Reno as the host's default, the standard case took 4.4 s with no loss and 5.7 s with bursts. At 1% loss it
had moved 8 MB of 18 after 40 s, and live lag p99 was 10.6 s. The geostationary link carried 1.7 Mbit/s of 10.

Every figure here is from a 32-core machine with a load average of 30 to 100. That swamped whole catch-ups (4.4 and 11.7 s minutes
apart), so the options were compared with `link_measure` (`tests/net/measure`), which sends bytes over one real link and needs little
processor. Its body includes connecting, and its steps are 10 kB every 40 ms. Cubic was not measured: a namespace could not choose it.

## The ship's link

18 MB, for which the link needs 3.0 s, and connecting 0.3. Four runs each, just before e185849.

| | No loss | 1% | Bursts | Steps' p99 at 1% | 100 MB at 2% |
|---|---:|---:|---:|---:|---:|
| **BBR on the socket** | 3.8 to 3.9 s | 4.1 to 4.4 s | 4.0 to 4.2 s | 0.29 to 0.32 s | 42 to 43 Mbit/s |
| **Reno, spread over 48 connections** | 3.9 to 4.0 s | 4.3 to 4.9 s | 4.4 to 4.6 s | 0.43 to 0.47 s | 40 Mbit/s |

Both are kept. BBR is one call and one socket, so it comes first. Spreading needs nothing of the host.

Spreading is done below the messages, not for bodies alone, since one Reno connection at 1% cannot even carry the live steps. A
connection is given only what its window lets it send at once, and asks again when the kernel has sent all: what waits
in one connection holds up all the others. A transport of our own over UDP was not built. It would need another open port, could not
pass a proxy, and would have us write loss recovery.

## The geostationary link

75 MB, in Mbit/s of payload. Headers leave 9.65 of the 10.

| | 0.1% loss | 1% | 0.1%, with a queue of 50 ms |
|---|---:|---:|---:|
| BBR, one connection | 7.9, 8.3 | 7.1, 7.4 | 7.8, 8.0 |
| BBR, 2 or 4 connections | 8.3 | 7.8 to 8.3 | |
| BBR, 8 or 16 connections | 8.2 to 8.4, and one of four not done in 90 s | 8.2 to 8.4, and one of four at 5.1 | |
| BBR on the first, Reno on 47 | 8.1 to 8.2 | 7.7 to 7.9 | 6.9 to 7.2 |
| Reno, spread after a loss | 8.5, 8.8 | 8.3 | 7.9, 8.0 |
| **Reno, spread as soon as data waits** (e185849) | 8.9 | 8.5 to 8.7 | 8.1 to 8.2 |

The middle three were trials that were not committed. I expected BBR to win here. It takes six round trips to start, and all but stops
for one in every 10 s to measure the delay. The two outliers look like one connection starved by the others; I did not confirm that.
So from 400 ms on a link is spread with Reno, and it leaves BBR only once a side connection has joined, in case none can.

The price: on a link of 0.25 Mbit/s, 1 MB took 42 s against BBR's 38, with the extra handshakes. At 1% loss the steps' p99 was 2.4 s
against 1.8 to 2.1.

## What failed

- **Sending a stalled segment again on another connection** (64c7f06, removed in d97b98f). The follower asked after two round trips.
  The longest stall fell from 0.4 to 1.1 s to 0.2 to 0.55, and the steps' p99 under bursts from 0.6 to 1.3 s to under 0.5. But a catch-up took 20.2 to
  21.9 MB where it had taken 18.7, and was no quicker.
- **Judging the queue by each connection's own least round trip.** One that began behind a queue saw none, and a link of 0.25 Mbit/s grew
  to 34 connections. The least over the whole link keeps it at 16.

## A route that lengthens

The meter that this section chose went with [the shared window](#one-window-for-all-connections), which makes it harmless to spread a full link.

Whether a link could be spread was decided at its handshake. `bench live --link lossy-ship` seeds over a fast link and shapes it afterwards, so
with Reno it stayed on one connection, and lag p99 was 10.6 s. A tunnel that moves from a port's network to a satellite does the same to a ship.
Beginning in mid-stream is easy: finish the message that has begun, and send the rest as segments. The hard part is that a longer route and a
full link both show as a higher round trip with losses.

| Option | Result |
|---|---|
| Reconnect when the round trip has grown | Not built. A full link would reconnect for ever. |
| A least round trip over the last few seconds | Not built. A link that stays full never shows its least. |
| Call it the route if it stays level while the packets in flight vary by half (5ebaf14) | Lag p99 0.50 and 0.72 s, but it spread full links of 0.25 to 5 Mbit/s, which then stalled for 10 to 55 s. The kernel's round trip is smoothed, and a shallow queue hardly moves it. |
| Let the queue drain, and time the first acknowledgement | Right at 2 and 5 Mbit/s. Wrong at 0.25 and 0.5, where sending two packets takes as long as the route. |
| **The same, and six or more packets must come back within an eighth of that time** (d38c9ac) | Lag p99 0.61 to 0.66 s in six runs at a load average of 67, against 0.33 to 0.39 s with BBR. No full link was spread in 18 runs. |

Before the last tuning, which retries sooner, one run of six had a p99 of 1.8 s.

That test showed an older fault: a slow, clean link was spread for the losses of its own queue, just after the queue had gone. The least windows of
48 connections overflow it, and every timeout holds up all of them. So a queue seen with under 192 packets in flight now discounts the losses of the
next 20 round trips. Alone, that kept a jittery link from ever spreading, so the timed packets can overrule it.

| Mbit/s, at 100 ms | Body | Before | Longest stall | After | Longest stall |
|---|---:|---:|---:|---:|---:|
| 1 | 3 MB | 28 to 31 s | 8 to 27 s | 33 s | 1.1 s |
| 5 | 15 MB | 26 to 36 s | 1 to 29 s | 33 s | 0.4 s |
| 50 | 18 MB | 4.1 to 4.2 s | 0.5 to 1.0 s | 3.9 s | 0.5 to 0.7 s |
| 50, 1% loss | 18 MB | 4.4 to 5.0 s | 0.4 to 1.0 s | 4.2 to 4.7 s | 0.5 to 0.9 s |
| 5, 1% loss | 10 MB | 18 to 23 s | 7 to 12 s | 20 to 25 s | 5 to 11 s |

Counting the packets of all connections, the same rule also holds back later invitations. With 5 MB at 2 Mbit/s and 2% loss, three runs took 24, 26 and 52 s with stalls of up to
22 s, against 34, 66 and 68 s with up to 42. At 10 and 50 Mbit/s nothing changed.

## One window for all connections

**Problem.** Without BBR, a link of 2 to 10 Mbit/s that lost packets stalled for up to 27 s. At 2 Mbit/s the way holds 25 packets, and 16 connections want two each at least. A link of 3 Mbit/s sent a fifth of
its packets again, a connection lost the same one several times, and its doubling timeout held up every later segment. The lag on the lossy ship's link had a related cause: segments went to the connections in turn,
so a lost packet often had none behind it, and only a timeout found it.

| Option | Verdict |
|---|---|
| Fewer connections on a narrow link | The rules above. They need the link's size before it has been filled, and did not end the stalls. |
| The follower acknowledges segments, and a window goes by that | Not built. Those acknowledgements cross the same lossy link on one connection, and would stall the sender. |
| Pace alone, at a little over the measured rate | Not built. On a full link the excess is lost for ever. |
| **One window from the best rate and least round trip, read from `TCP_INFO`; the first connection with room sends** (7457a06) | Kept. It needs no change on the wire. It costs a timer, 32 times a round trip while data waits. |

`link_measure` with Reno, three runs each, at a load average of 15 to 60. The second pair of columns is the build just before 7457a06, which allowed bursts twice as large.

| Mbit/s / ms, loss | Body | Before | Longest stall | After | Longest stall |
|---|---:|---:|---:|---:|---:|
| 0.25/100, with a queue of one packet | 1 MB | 70 s | 3.9 s | 47 to 50 s | 4.3 to 7.8 s |
| 0.5/100, 2% | 1.5 MB | 33 to 38 s | 1.7 to 3.9 s | 31 to 32 s | 3.2 to 5.1 s |
| 1/100 | 3 MB | 33 s | 1.1 s | 27 s | 1.5 s |
| 2/100, 1% | 5 MB | 22 to 30 s | 11 to 19 s | 22 s | 0.6 to 1.0 s |
| 2/100, 2% | 5 MB | 23 to 46 s | 2.3 to 18 s | 22 to 23 s | 0.8 to 1.1 s |
| 2/600, 1% | 5 MB | 26 to 34 s | 8.6 to 17 s | 26 s | 1.1 to 2.5 s |
| 5/100 | 15 MB | 33 s | 0.4 s | 26 s | 0.2 s |
| 5/100, 1% | 10 MB | 22 to 32 s | 4.7 to 27 s | 18 s | 0.3 to 0.7 s |
| The same, with a queue of 10 ms | 10 MB | 23 to 45 s | 7 to 21 s | 22 to 23 s | 1.8 to 4.5 s |
| 10/100, 1% | 20 MB | 19 to 34 s | 1.5 to 22 s | 18 s | 0.3 to 0.6 s |
| 50/100 | 18 MB | 3.9 to 4.0 s | 0.5 to 0.9 s | 3.8 s | 0.2 to 0.5 s |
| 50/100, 1% | 18 MB | 4.4 to 4.7 s | 0.5 to 1.3 s | 4.3 to 4.9 s | 0.5 to 0.6 s |
| Geostationary | 40 MB | 38 to 39 s | 3.0 to 6.9 s | 39 s | 1.3 to 4.8 s |
| The same, 1% | 40 MB | 39 to 40 s | 2.4 to 2.6 s | 41 to 44 s | 1.6 to 3.2 s |
| The same, with a queue of 50 ms | 40 MB | 42 to 43 s | 3.3 to 5.5 s | 43 to 47 s | 3.2 to 4.7 s |

A stall is the time between two messages of 50 kB, which at 0.25 Mbit/s is 1.7 s at least. Lag p99 of `live --link lossy-ship` with Reno was 0.54 to 0.56 s in four runs on a quiet machine with 8 cores, and
0.28, 0.32 and 0.50 s with the window. The 0.61 to 0.66 s above were from an overloaded one.

What each part gained, in the order in which they were added:

| Part | Gain |
|---|---|
| The window, and the first connection with room | The stalls at 2 to 10 Mbit/s fell to 2.1 s at most, and the steps' p99 at 1% from 0.45 to 0.2 to 0.26 s. The two were not measured apart. |
| Pacing, and the window's word in place of the route's meter | A clean link of 5 Mbit/s took 26 s for 33, and no lossy one was left on one connection. But the lossy ship's link took 4.7 to 5.5 s. |
| No timing of packets behind a loss, and no wait between invitations | 4.5 to 5.4 s |
| A first gain of three in place of two | 4.2 to 4.8 s |
| A queue counts only if the rate is at its best, and has stopped rising | With 50 ms of jitter each way, 50 MB took 13 s for 22 to 42. Before the window it was 14 to 19. The packet link got its jitter for this (d8ac0af). |
| Inviting when 128 KiB wait, before the first loss | The lossy ship's median fell from 4.8 to 4.4 s, in 16 runs each. |
| No more handshakes at once than 1.5 for each packet that the link holds | At 0.25 Mbit/s the longest stall fell from 19 to 8 s. |

What failed:

- Refusing to spread a link that holds under six or eight packets. Sending one packet there takes a third of a round trip, so the link looks larger, and it was spread anyway. At 10% loss it may have delayed the invitation: one run took 42 s for 11.
- Judging "at its best" by the best rate over any round trip. One late reading made that a sixth too high, and a real queue was then taken for jitter. It goes by whole rounds.
- Bursts of an eighth of the window, to make up for late timers. In the model of a queue of 4 ms they filled 81% of the link.

**BBR on a route that lengthens** keeps the old route's window for up to 10 s: 12 to 16 packets on separate machines, where ships then lagged by 7 s. Such a connection is now spread too.

## Left

The window costs the geostationary link about 5% at 1% loss or with a short queue, mostly while it grows. With 100 ms of jitter each way, 20 MB took 23 to 29 s there against 23. At 0.5 Mbit/s and below, the side connections' handshakes
make one stall longer than a single connection's, though the body ends sooner.
