# Forwarding writes and fresh reads

## The problem

A depot's application needed a proxy of its own to write. With the advised pace, reading its own write took 5 s or failed.
On a ship behind a catch-up, an urgent record took 98 s to show. The only way round was to open the primary's client port to every ship.

The targets were: under 1 ms added near the primary, 20,000 commits a second through one follower, and two round trips plus
a second on a full link of 128 kbit/s. A relay must not be able to forge, alter or repeat a request.

All figures are from one machine of 32 cores at a load average of 60 to 170. Rates and tails there say little. Counts and
times on shaped links say more.

## What travels

| Option | Verdict |
|---|---|
| Encoded commits, handed to the primary's `Node::commit` | `INCR`, `SET NX` and transactions are procedures with replies of their own. They, the users' rights and every limit would need a second copy. Not built. |
| Each request signed by the token | Relays could read it, repeats need a table at the primary, and a signature costs about as much as a commit. Not built. |
| One TLS session for each client | A handshake for each HTTP connection, and a round trip more at sea. Not built. |
| One session, and one connection at the primary, for each follower | A read waits for the commits before it on its connection, so one reader would stall every writer. Not built. |
| **One session for each follower, a channel in it for each client** | Chosen. A channel opens with its first request, and is an ordinary `Connection` at the primary. |

The session is TLS over memory, with the fleet's own context and a protocol name of its own. So a relay cannot splice a tunnel to a
link. It is opened on demand, so a ship that never forwards pays nothing for it.

The follower parses no write. It sends the request's bytes, and the user's rights in the channel's greeting. The primary narrows those to the
token's. A transaction is queued on the follower and sent whole, which takes one round trip, and cannot be cut in half.

`OFFLINE` is exact: a channel counts the bytes that left for a link, and a request whose last byte did not cannot have run.

## Reading one's own write

The first rule was: reads go to the primary until the follower has the write. Then a connection can read version 150 at the primary and
120 at the follower. A client of `GET` cannot see the restore id that excuses it.

| Option | Fault |
|---|---|
| Let each forwarded read raise the connection's least version | A client that reads faster than the follower's lag never comes back. |
| Wait on the follower for the last version read | A stall of one pace after each write, which was the complaint. |
| Answer all from the version of the write | The primary would hold old versions for as long as a ship is behind. |
| **Raise it, but answer from one version for a second** | Chosen. The least version stands still long enough to be overtaken. The test shows a return under load with no pace and with 1 s. |

A follower that always lags by more than that second keeps forwarding for a client that never pauses. That is right while it
is far behind, and costs bytes if it is only slow.

A `CONFLICT` raises the least version too. Otherwise a loop of read and conditional commit would fail until the next step.
`PIN` and `CHANGES` stay on the follower, since `AT` and the next `since` are asked of it, and ships should not pin the primary's pages.

## Going ahead of a transfer

A source kept up to 8 MiB under way, which is nine minutes at 128 kbit/s if a proxy takes it.

| Option | Verdict |
|---|---|
| A second connection for tunnels | It avoids the kernel's queue, but opened on demand it needs four round trips, and kept open it costs a ship about 17 MB a month. It fails behind one shared buffer. Not built. |
| Priority in the link's writer | It cannot overtake the kernel's 64 KiB, which is 4 s, or a proxy's buffer. |
| **Marks that the follower returns, and a window** | Chosen. It sees every buffer. `Ack` would not do: it counts whole frames of data only, and a quiet follower sends few. |

Each step, in `tidemark bench forward` on 128 kbit/s, 700 ms and 0.5% loss. The target is 2.4 s.

| Step | First request, with the handshake | Later: median, most |
|---|---|---|
| A window of 1.25 round trips and 0.4 s, and more for losses | 4.99 s | 2.84 s, 4.81 s |
| A thin link's own queue holds one part at most | 2.04 s | 1.26 s, **19.4 s** |
| A rate is no higher than the marks were sent at; a pause after a handshake | 2.02 s and 2.73 s | 1.05 and 1.23 s, 1.74 and 2.86 s |
| The window left wide where a spread link keeps its own queue short (dropped) | 3.68 s | 1.23 s, 2.89 s |
| A round trip and 0.35 s | 2.00 s | 1.14 s, 2.13 s |
| **A round trip and 0.45 s** | 2.09 s | 1.06 s, 2.03 s |

Each is one run of 6 to 32 requests. A lost packet can still take a request past the target. Without loss, the last two rows gave
1.90 s and 2.41 s for the first request, and at most 1.19 s and 1.30 s later. But with 0.35 s the link carried 0.107 Mbit/s meanwhile, and with 0.45 s it carried 0.119.
The wide window gave 3.29 s at most even without loss, since a narrow link's pace fills the queue to find its rate.
At a round trip of 50 ms, where the target is 1.1 s, the first request took 0.75 s and the others at most 0.69 s.

The 19.4 s most likely came of marks that a loss had held up. They returned together, the link passed for one of over 512 kbit/s,
and got that window. It was not traced, and has not come again since the rate has been bounded by the sending.

What the window costs a snapshot, in seconds, by `tidemark bench seed`. The second column allows two more round trips while the rate
is still rising, and is the present rule but for its 0.35 s.

| Link, and snapshot | First window | With room to speed up | 0.5.0 |
|---|---|---|---|
| `lossy-ship`, 11.6 MB | 3.5, 3.3 | | 3.5, 3.4 |
| `geostationary`, 7.8 MB | 17.2, 14.9 | 13.9, 12.3, 12.5 | 12.9, 12.4, 12.3, 13.4, 12.5 |
| 2 Mbit/s, 700 ms, 2% loss, 1.2 MB | 24.9, 22.7 | 19.6, 20.4, 19.7 | 16.7, 24.1, 10.8, 19.0, 25.2 (1.5 MB) |
| 0.5 Mbit/s, 250 ms, 5% loss, 1.6 MB | | 31.9, 33.4, 34.5 | 30.1, 31.0, 31.7 |
| 128 kbit/s, 700 ms, 0.5% loss, 0.8 MB | | 59.6, 60.0, 63.7 | 55.3, 55.0, 63.5 (0.9 MB) |

With 0.45 s, 1.4 MB over 128 kbit/s and 700 ms took 98.4 s against 96.8 s, and with 0.5% loss 103.2 s against 98.0 s, in one run each. Marks and parts add about 2% of bytes.
So a thin link paid 2 to 8% whether or not its follower forwarded.

### No window where the link paces itself

The cost had three causes. Marks cannot see what has arrived behind a lost packet, so the window idled for a round trip at each loss.
The allowance for that fed on itself: at 250 ms a trace showed a window of 32 kB before a queue of 16 kB, and 19% of packets sent again.
And each part of 1,500 bytes took a second packet.

A spread link that is long or narrow already bounds its packets in flight, by the kernel's counts. It now tells the source so, and gets no marks.
Only its own queue is kept short. Other links keep the window, with no allowance for losses and with parts of two whole packets. It is
tight only up to 256 kbit/s, where it was 512. During a tunnel's handshake the data rests, since a pause of 300 ms had left the first request at 2.83 s.

A snapshot's seconds, by `tidemark bench seed`, against the same program with no window and no parts. The thin links have a queue of 1 s, and one run each.

| Link, and snapshot | Now | No window |
|---|---|---|
| `ship`, 11.6 MB | 3.28, 2.94, 2.88 | 2.96, 2.89, 2.83 |
| `lossy-ship`, 11.6 MB | 3.42, 3.31, 3.19 | 3.54, 3.24, 3.44 |
| `geostationary`, 7.8 MB | 12.4, 13.1, 13.6 | 12.7, 15.0, 13.4 |
| 128 kbit/s, 700 ms, 0.8 MB | 55.5 | 55.2 |
| The same, 0.5% loss | 57.8 | 55.8 |
| 128 kbit/s, 100 ms | 53.1 | 53.0 |
| 128 kbit/s, 250 ms | **54.1** | 52.3 |
| The same, 0.5% loss | **54.9** | 52.5 |

| Requests on a full link of 128 kbit/s | Target | The first | Later: median, most |
|---|---|---|---|
| 700 ms, three runs | 2.4 s | 2.06, 2.41, **2.68** s | 1.2 s, 1.75 s |
| The same, 0.5% loss | 2.4 s | 2.27 s | 1.24 s, **3.94 s** |
| 250 ms, from 20 s into the transfer | 1.5 s | 1.42 s | 0.73 s, 0.92 s |
| The same, from 12 s | 1.5 s | **1.66 s** | 0.92 s, **2.09 s** |
| 100 ms | 1.2 s | 0.96 s | 0.66 s, 1.13 s |

So two misses remain. At 250 ms BBR keeps the link, which is then not spread, and marks cost 3 to 5%. And a narrow link's pace lets the queue
reach 0.5 s while it looks for room, which can take a first request past the target. With a queue of 50 ms, which holds no packet, any
burst is lost: requests took up to 8 s, and one got `TIMEOUT`.

Wrong guesses:

- One first window for all links. A follower on a fast link that paused at once had only 12 kB waiting, and a test of that noticed. The handshake's time now sets it.
- Halving the window at each late mark. From a first guess that was far too high it took 55 s, since a wide window has few marks. It now halves what was under way.
- Sending a tunnel's frames whole under a rate. 100 kB passed in 7.4 s at 10 kB/s. They are cut now.

## Near the primary

With the data in memory, since the machine's disk was shared:

| `tidemark bench forward --dir /dev/shm` | |
|---|---|
| Added to a commit, at the median | 0.09 to 0.21 ms |
| Added to `LATEST READ` | 0.09 to 0.20 ms |
| Commits a second through one follower, 64 clients | 14,200 and 16,600 |
| The same, 256 clients | 25,100, with 1.1 cores on the follower and 0.8 on the primary |
| Straight to the primary, 64 clients | 52,800 |

On that disk, where a commit took 2 to 7 ms, 0.6 to 1.3 ms were added, and 6,700 to 12,100 commits a second passed.
The cores were not the limit: a request changes threads eight more times, and on that machine each change waits for a core.
`--max-forwarded` began at 25,000. A commit with several operations counts as more than one request, so it is 50,000.

## One token's share

| It could take | Now |
|---|---|
| Every connection that followers may have | It leaves as many free as it has. A fixed part would be too small for a token that a whole fleet shares. |
| The pools, with a scan on each of 1,024 connections | It uses 2 of the 8 threads for long reads, and 8 of the 32 for cold ones. Charging their time would have stalled its commits after one long scan. |
| The event loops and the writer | Their time counts toward its rate. A transaction that scans pays 500 requests ahead, since hundreds could queue before the first had run. |

## Clients that give their version and epoch

The scripts of four known issues now also ask as such a client does. `ATLEAST` refuses the wrong answer in `version-given-twice` and `resumed-unheard`,
and the old data in `copied-in-place` and `originals-back`, whose commits stay lost. `frozen-in-step` concerns a state and no read, so `LATEST` is the way round it. Its script cannot show that, since under its false clock no wait times out. The rows stay, for other clients.

## What the tests found

- The fuzz target for greetings crashed on a short input. GCC 12 destroys a nested aggregate twice if a later initializer throws.
- Under libFuzzer with AddressSanitizer and UBSan, 75 s each, the four targets of forwarding, the frames and the listed prefixes had no failure in 2.8 million inputs. Only those parsers' files were instrumented.
- The history checker found no breach with `--forwarders`. Its `kill_members` ordered a takeover after a clean stop had handed over, which no earlier seed had drawn.
- `LASTREAD` took a view, and so failed on a follower that lacked the write.
- The simulator's search for leaked keys did not join a frame's parts. It does now, since any thin link has parts.

## Pins

A pin lasted its minute. At 2,000 lookups a second beside 15,000 commits a second, 18,974 of 24,000 got `NOSPACE` on the primary, and
19,228 on a follower. With `UNPIN` none did. The node counts each user's pins of a version, because a pool may unpin on another connection.

## What is left

- The two misses above are mended by [short queues](short-queues.md).
- The history checker does not forward across a restore or a promotion.
- A fast link that turns thin keeps requests waiting until its old window has passed. After 20 s they get `TIMEOUT`.
- A follower that moves to another source ends its tunnel, so requests under way get `TIMEOUT`.
