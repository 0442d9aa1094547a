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
connection is given only what its window lets it send at once, or two packets, and asks again when the kernel has sent all: what waits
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

## Left

Spreading cannot tell a slow start's overshoot from a radio's losses, so without BBR a clean link is spread too, and its 48 connections then
overflow the queue. A whole catch-up there took 4.2 to 6.7 s, against 4.4 s in the one run on a single Reno connection. A cap on the bytes in
flight over all connections, from the measured rate, is the next thing to try.
That would also end the stalls of a link that is both narrow and lossy, as above.
