# Point reads on every core

The target was twice the better of Valkey and PostgreSQL, on a follower that is applying the live stream. At 47305ea a
follower answered 537,000 reads a second.

"Quiet" is a 32-core virtual machine that ran only the benchmark, with `freight` at 2,000 MB. "Shared" is one like it
with a load average of 10 to 60, and 400 MB behind a 100 MB cache. Figures are single runs unless several are given.
Quiet machines differed from each other by a fifth.

## Where a read's time goes

Of the follower's time (shared), 58% was system calls: `send` 34%, since loopback delivers the packet inside it, and
`preadv2` for cache misses 8%. The cache's locks, lookups and evictions took 10%. On a quiet machine SHA-256 of missed
pages took 10%. So no change to the tree could double the rate. The driver also costs about 15 µs a read on the same cores.

## What was tried

| Quiet, 256 clients | Driver threads, loops | Thousands a second | Lag p99, ms |
|---|---|---:|---:|
| 47305ea | 8, 16 | 537 | |
| f674075: an epoll driver, and the [admission filter](page-cache.md) | 8, 16 | 607 | 121 |
| | 12, 16 | 813 | 75 |
| | 12, 20 | 757 | 76 |
| The same, with loops that poll 150 times before they sleep (not kept) | 12, 16 | 706 | 78 |
| bcfe701, another machine: no shared locks | 16, 16 | 745 | 92 |
| | 12, 32 | 692 | 186 |
| | **32, 32** | 862 | 187 |
| The same with `--cache-mb 4000` | 32, 32 | 998 | 171 |

**The driver was the first limit.** Eight threads were full, and Asio tried a `recv` that failed before each wait.
Much of the gain above is the driver's, and not the server's.

**A loop for each core (fb857dc).** An earlier run had found 24 loops no better than 16, and so did this one while the
driver had 12 threads. More loops only pay when the clients have as many threads. I take it that each loop then shares a
core with its client, and wakes no other core; I did not trace the scheduler. Shared, the follower's time for each read
fell from 15.1 to 13.8 µs between 16 and 32 loops, so that commit's "a third less" overstates it. With few client threads, 32
loops are somewhat worse than 16.

Other scheduling for the loops lost (shared, thousands a second): short time slices 820, ordinary ones 829,
`SCHED_BATCH` 725, nice 5 633. Niceness was meant to protect the stream, and instead gave the worst lag, 279 ms.

**The lag** doubled once reads filled every core. The applier was offering its core to other threads every 0.1 ms, as
background work does. Without that (399f863) the lag p99 was 74, 96 and 91 ms, against 155, 89 and 145 (shared,
alternately). Read and commit p99 during a catch-up did not change beyond the noise in two runs each.

## Two locks that the network hid

They were 3% of the server's profile. In process they were the whole limit. A small program read 100,000 cached keys
through the library (shared, millions a second):

| | 1 thread | 16, one view each | 16, a new view for each read |
|---|---:|---:|---:|
| Before | 1.3 | 1.5 | 1.6 |
| A snapshot keeps its root and the root's first children | 0.9 | 8.7 | 2.3 |
| **And the published snapshot has 64 copies (1161245)** | 1.0 | 9.3 | 6.9 |

I also considered taking one view for each turn of a loop. A request can arrive after that view was taken, and after its
client has seen a newer version elsewhere, so that would be wrong.

## A large cache that is still empty

When the default cache grew to 1,536 MiB, reads **halved**. These virtual machines take up to 4 s for each GB that they touch first. Every miss took
a new frame, all from the newest slab, so all readers and the applier waited together for one huge page after another.

| `reads`, for 4 or 5 s, on several machines | 32 cores: thousands a second; lag p99, s | 8 cores: thousands a second; read p99, ms |
|---|---:|---:|
| 0.1.0, with its 512 MiB | 889, 776, 813, 789, 849; 0.1 to 0.2 | 128, 165; 7.8, 6.9 |
| The larger cache | 511; 1.5 | 151; 12 |
| Each thread that runs out backs a slab of its own (not committed) | 473; 1.7. On memory that had been used before, 864; 0.2 | 85; 70 |
| **Offers wait for a spare thread to back the memory** (f04e8a6) | 657, 776; 0.3. On memory that had been used before, 1,026; 0.2 | 174; 7.3 |

I had expected faults on several cores to overlap, and they did not. A leaf that finds no memory ready is just not kept, which costs one more
miss. The first 64 MiB need no preparing, so a small cache behaves as before.

## Not built

- **Skipping the hash** for a page that this process has checked before. It is worth 10%, but only the hash catches a
  lost write that leaves an older valid page.
- **io_uring.** It saves system call entries, which are a small part of `send`, and would need the epoll path beside it.

## Measuring the peers

PostgreSQL's figure depends on its driver. With connections multiplexed by epoll, as suits Valkey and Tidemark, it
answered 111,000 to 127,000 reads a second (quiet). With a blocking thread for each connection it answered 400,000 to
446,000, so that is what the docs use. On the shared machine, with 1,000 MB and its files in memory, the two drivers
gave 303,000 and 793,000. That last is the highest PostgreSQL figure seen. Tidemark gave 950,000 to 1,110,000 there with
400 MB, so on that machine its lead may be well under twice.

## Where it ended

Quiet, side by side at 399f863, medians of three: 756,000 with the default cache, which holds a quarter of the data, and
953,000 with a cache that holds all of it, as the peers' do. PostgreSQL gave 408,000 and Valkey 366,000. That is 2.3
times with equal memory, and **1.85 times with the defaults, short of the target**. The difference is the cost of a miss.
