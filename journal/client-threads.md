# Threads for clients

The targets were 290,000 durable commits a second from 256 clients that each wait for their reply, 670,000 point
reads, and no connection held up by another's slow read, while an idle follower keeps only a few threads. A request
costs about 13 µs on these virtual machines, three quarters of it in the kernel, so the design counts system
calls and wake-ups.

"Quiet" is a 32-core AMD EPYC virtual machine with nothing else on it, with the clients on it too. "Busy" is one like
it with a load average of 30 to 70, where only ratios and CPU per request mean much.

## The design (fd15048)

- An event loop per thread, started only when every running loop has a connection. A request is one `recv` into the
  loop's shared buffer and one `send`. A connection keeps only what it could not handle at once.
- The commits of one turn go to the node in one call, and come back as one task with at most one `eventfd` write.
- A read runs on the loop, and is thrown to a pool if it would wait or run long.
- Flow control has no queue of waiters. A connection may always have one commit outstanding, and more only while it
  has under 8 MiB and the server under 16 MiB. So its own next result is always what wakes it.

## Asio or epoll

Asio's `async_wait` re-arms a socket with `epoll_ctl` for each request. I put both behind `Poller`. Quiet,
`tidemark bench reads --size-mb 100 --seconds 3 --threads 12`, thousands a second, three runs each:

| Loops | Asio, 44530af | **epoll, e28ac41** |
|---:|---|---|
| 1 | 62, 64, 64 | 81, 68, 75 |
| 4 | 236, 237, 228 | 283, 277, 302 |
| 16 | 877, 879, 829 | 907, 760, 877 |

Epoll gives about 20% more for a core, in under 70 lines, and the same at 16 loops. Beast still parses HTTP, fed from
the same buffers, so both protocols share one set of limits.

## How many loops

I expected more loops to be better for everything. The same machine, `bench commits --size-mb 100 --seconds 3
--threads 8` at e28ac41:

| Loops | Thousands of commits a second | p99, ms |
|---:|---|---|
| 2 | 163, 149, 149 | 3.8, 3.9, 4.3 |
| 4 | 191, 197, 198 | 2.4, 2.4, 2.3 |
| **8** | 219, 227, 223 | 2.2, 2.1, 2.1 |
| 16 | 210, 188, 193 | 2.1, 2.6, 2.3 |

Every fsync ends by waking each loop in turn, and more loops make smaller batches. So a primary takes at most 8 and
leaves a core for the writer, and a follower takes up to 16.

## Cold reads

These were the real problem, and the first measurements hid it because 100 MB fits the cache. At 2,000 MB with the
default cache, a quiet follower answered 37,001 reads a second on 3.4 cores (b7e2ee6). There were two causes.

**Most "cold" pages were in the operating system's cache.** The throw and the two wake-ups cost four times the read
itself. `preadv2` with `RWF_NOWAIT` reads such a page on the loop, and still never waits for the device. Busy, 220 MB
behind a 24 MB cache, two runs each:

| | Before | **28030c4** |
|---|---|---|
| 256 connections, reads a second | 21,937; 15,020 | 133,783; 120,024 |
| CPU for each, µs | 93; 83 | 28; 25 |
| One connection, 64 pipelined | 10,249; 12,447 | 88,956; 95,822 |

**The pool was serial.** I first blamed the busy machine for the idle cores. But 32 threads that shared a condition
variable ran only 28,000 to 32,000 tasks of 10 µs a second, from 8 posting threads (busy): about one for each wake-up
latency, as expected if glibc's signal waits for earlier waiters to run. With one condition variable for each thread
(b4cd163), they ran 156,000 to 204,000. Reads that truly reach the disk went from 13,765 and 12,919 a second to
25,992 and 29,846 (busy).

A long range read one leaf at a time: 15 to 27 MB/s from a cold disk. Reading ahead in a window that grows with the
walk (6670960) gave 76 to 89 MB/s, and cost about 10% when the system has the pages (157 and 147 MB/s before, 149 and
130 after).

Long reads have a pool of their own. With 32 clients scanning, a hot read on another connection had a median of 25 µs
and a p99 of 192 µs (busy).

Left alone: the cold reads of one connection, and the keys of one `READ`, go to the disk one after another, about
4,500 a second. Clients that need more open more connections.

## Polling for a lone client

A lone client's commit takes about 1.6 times a bare fsync and round trip, against a target of 1.5. It crosses two more
thread wake-ups than the floor does: loop to writer, and back. I expected to save the second by polling for up to
500 µs when one client commits back to back (562ef1b). Quiet, at 326aa3b, where 2 loops turn polling off; six runs each
of `bench commits --clients 1`, whose floor ranged from 0.18 to 0.27 ms:

| | Median wait, ms | Primary's cores |
|---|---|---|
| **Sleep** | 0.354, 0.392, 0.365, 0.337, 0.347, 0.384 | 0.55 |
| Poll | 0.369, 0.428, 0.361, 0.347, 0.334, 0.376 | 1.09 |

It gained nothing, and on the busy machine it lost (0.60 to 0.69 ms against 0.47 to 0.53). Removed in c9d95f8. Writing
and syncing on the loop itself would save both wake-ups, but would hold up that loop's readers. A loop with no other
connection now does: see [commit-latency.md](commit-latency.md).

## Where it ended

Quiet, `freight` at 2,000 MB with the default cache, 256 clients, 5 s runs at 326aa3b:

| | Runs |
|---|---|
| Point reads on a live follower, thousands a second | 628, 736, 640; on another machine 671, 773, 743 |
| The same with 24 loops instead of 16 (c9d95f8, the second machine) | 656, 640, 644 |
| Durable commits, thousands a second | 161, 177, 170, with a p99 of 2.9, 2.5, 2.8 ms |
| Bulk load, MB/s | 180, 214, 195, 235, 218, 233 |

Commits miss their target of 290,000. The loops are not what is full: the whole primary used 5.5 cores, and 4 loops
gave nearly as much as 8. With 256 clients that each wait, the rate is 256 over the round trip, which would have to fall
from 1.4 ms to 0.9. The round trip to a network thread alone is 0.3 ms under that load, as the reads show. By
subtraction, the rest is spent behind `Node::commit`: loading leaves, in the one writer and in the fsync.

[point-reads.md](point-reads.md) has the later work on reads, which raised a follower's limit from 16 loops to 64.
