# Batch jobs: where each target stands

Every case is a scenario of `tidemark bench`, and no run had a wrong answer. *Busy* means 20 cores with a load of 50 to 130, where bytes and counts hold, and rates and tails do not. Each figure is one run unless several are given.

| Case | Target | Measured | | For an idle machine |
|---|---|---|---|---|
| Cached commits beside a cold import, one primary | 90% of the rate; p99 under 50 ms | Idle, six runs: 99% or more. p99 88 to 161 ms, where the capped disk gives 48 to 55 with no job. | **p99 missed** | `batch-job --size-mb 1000` |
| The same on a group | The same | Idle, six runs: 99% or more. p99 315 to 831 ms, before [two changes](admission.md#a-group-beside-a-job). | **p99 missed** | The same, with `--members 3` |
| 64 connections in overload | Within a factor of two; a light client's p99 under 0.2 s | Busy: 1.005 and 56 ms; 1.02 and 260 ms at a load of 120 | Met, but for that run | `overload` |
| Every value put again: bytes | A tenth of a snapshot | 4.0% connected, 8.6% away | Met | `reload` |
| The same: added disk | A tenth | 100% and 125% | **Missed.** [It needs a new kind of record.](equal-puts.md#what-stands-in-the-way-disk) | |
| A slice's table is refilled over a minute | Twice the change, and 2 bytes a row | 0.37 of that, or 2.7 times the change | Met | `refill` |
| A slow primary | Hands over in 15 s | 7.6 to 8.6 s in five runs with control groups. Busy: 10, 13 and 22 s, and twice not in 40. | Met [where a standby has half a core](a-slow-primary.md#timed-by-someone-else) | `slow-primary`, and with `--shortage disk:200` |
| Overload alone, or three slow members | No change | None | Met | The same |
| A member returns to a group 60 ms apart | p99 under 340 ms | Busy, 200 MB: 176 ms, in step after 5 s | Met | `rejoin --members 3 --member-link 1000/60 --shifts 0.25` |
| A pair's old primary rejoins at 30 GB | p99 under 100 ms | Busy: 52 ms at 1.5 GB, and 856 ms at 3 GB, which was not traced | **Open** | `rejoin --size-mb 30000 --shifts 0.05 --primary-option=--cache-mb=2400`, with 30 GB of disk |
| A pair's hurried commits, with a cache of 8% | 60,000/s | Busy: 54,000 at 1.5 GB, and 38,000 at 3 GB | **Open** | The same |
| 256 clients beside Valkey | Twice its rate | Busy: 1.4 to 2.3 | **Open** | `commits --size-mb 300 --threads 8 --valkey 6` |
| A lone client beside Valkey | 0.7 | Busy: 0.44 to 0.55, and 0.61 to 0.66 on a file system with a journal | **Missed.** [Two syncs allow no more.](two-syncs.md#what-stands-in-the-way) | `commits --size-mb 100 --clients 1 --valkey 1` |
| A primary is restored to ten minutes ago | A tenth of a snapshot | [1.4 and 1.8%](after-a-restore.md) | Met | `restore` |
| Syncs for a reply | Two | Two, and three with a new header | Met | |
| A sorted load | No time in locks | [8.7 processor seconds, from 14.1](admission.md#sorted-and-wide-commits). No lock is among the first twelve entries of a short profile. | Met at 6.5 million keys | |
| The load of `freight` | No fall | Unchanged: see below | **Missed** | `load --size-mb 20000` |

## The load of `freight`

Each shipment brings about a third of a page of rows in key order, and one booking under a random key. Once the bookings' leaves outnumber the pages that may be unsaved, nearly every booking changes a leaf of its own.
That is three old pages for each new one, whatever the checkpoints do.

With a cache of 64 MB and about 900 MB loaded, saving took 52% of the processor time, and zstd half of that. The writer and its helpers took 22%, and loading 18%. No function outside zstd had over 3%.
So there is no single cost to remove. The primary would have to hold a changed leaf as a patch, as a follower does, so that some thirty times as many fit between checkpoints. That was not built.
`tidemark import` sorts its input, and so does not meet this.

## A wrong guess

The first far group took only 10,000 commits a second, and I suspected the throttle. It was the benchmark, which kept 256 KiB in flight to a group, lest a write to a frozen primary block.
