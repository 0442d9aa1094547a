# Batch jobs: where each target stands

Every case is a scenario of `tidemark bench`, which checks its answers, and none was wrong. The machine was idle, with 32 cores, though most runs of `batch-job` and the one at 30 GB ran side by side on 6 to 18 of their own.
*Busy* means 20 cores with a load of 50 to 130. Each figure is one run unless several are given.

| Case | Target | Measured | | Command |
|---|---|---|---|---|
| Cached commits beside a cold import | 90% of the rate | 98% or more, on one primary and on a group | Met | `batch-job --size-mb 1000` |
| Their p99, on one primary | 50 ms | 78, 184, 191 and 199 | **Missed.** [The writer still reads.](#the-p99-beside-a-job) | The same |
| On a group | 50 ms | 300, 318 | **Missed**, likewise | With `--members 3` |
| 64 connections in overload | Within a factor of two; a light client's p99 under 0.2 s | 1.01 and 59 ms | Met | `overload` |
| Every value put again: bytes | A tenth of a snapshot | 4.0% connected, 8.6% away | Met | `reload` |
| The same: added disk | A tenth | 100% and 125% | **Missed.** [It needs a new kind of record.](equal-puts.md#what-stands-in-the-way-disk) | The same |
| A slice's table is refilled over a minute | Twice the change, and 2 bytes a row | 0.37 of that, or 2.7 times the change | Met | `refill` |
| A slow primary | Hands over in 15 s | 7.6 to 8.6 s in five runs with control groups. Busy: 10, 13 and 22 s, and twice not in 40. | Met [where a standby has half a core](a-slow-primary.md#timed-by-someone-else) | `slow-primary`, and with `--shortage disk:200` |
| Overload alone, or three slow members | No change | None | Met | The same |
| A member returns to a group 60 ms apart | p99 under 340 ms | 166 ms, in step after 3.4 s | Met | `rejoin --size-mb 200 --members 3 --member-link 1000/60 --shifts 0.25` |
| A pair's old primary rejoins at 30 GB | p99 under 100 ms | 10.6 ms, and at most 38; in step after 61 s | [Met](#a-pair) | `rejoin --size-mb 30000 --shifts 0.05 --primary-option=--cache-mb=2400` |
| A pair's hurried commits at 30 GB, with a cache of 8% | 60,000/s | 70,900 | [Met](#a-pair) | The same |
| 256 clients beside Valkey | Twice its rate | 1.26, 1.25, 1.27 | **Missed.** [A round has two syncs.](#beside-valkey) | `commits --size-mb 300 --threads 8 --valkey 6` |
| A lone client beside Valkey | 0.7 | 0.55, 0.56, 0.52 | **Missed**, likewise | `commits --size-mb 100 --clients 1 --valkey 1` |
| A primary is restored to ten minutes ago | A tenth of a snapshot | [1.4 and 1.8%](after-a-restore.md) | Met | `restore` |
| Syncs for a reply | Two | Two, and three with a new header | Met | |
| A sorted load | No time in locks | [8.7 processor seconds, from 14.1](admission.md#sorted-and-wide-commits). No lock is among the first twelve entries of a short profile. | Met at 6.5 million keys | |
| The load of `freight` | No fall | Unchanged | **Missed.** [Each booking changes a leaf.](#the-load-of-freight) | `load --size-mb 20000` |

[The sizing page](../docs/sizing.md) says what random keys need of a disk.

## The p99 beside a job

| p99, ms | One primary | A group | With no job |
|---|---|---|---|
| 1,000 MB, a cache of 40 MB, and 3,000 reads and writes a second | 78, 184, 191, 199 | 300, 318 | 71 to 78 |
| Only reads are capped (`--free-writes`) | 101, 142, 152 | 400, 447 | 4 to 10 |
| That, with a cache of 160 MB | | 345, 722 | 6 |
| That at 3,000 MB, with the manual's 512 MiB beside a cache of 120 | 98, 109, 166 | 140, 180 | 4 to 10 |
| 1,000 MB with no cap (`--disk-iops 0`) | 22, 23 | 44, 54 | 5 to 6 |

So what stands in the way is waiting for a saturated disk. The cap serves reads in bursts, so that one can wait 100 ms behind the job's, and the writer still makes a few:

- On one primary, the writer and its helpers read 0.7 MB in 8 s, where the loaders read 87. The writer waited for reads, directly or inside a write to a file, for 12% of that time. A p99 allows 1%.
- At 600 MB, a member's writer made 200 reads of the disk in 7 s, about twelve for each of the job's commits. It loaded 400 to 500 pages for each, mostly from the system's cache.
  That many fit the parents which the commit before had changed, and which a checkpoint then moved to places that were not pinned.

To end those reads, a pin would have to follow its page through a checkpoint. That was not built. These were tried, three runs each with `--members 3 --free-writes`:

| Step | p99, ms | The jobs' keys/s | |
|---|---|---|---|
| Before | 856, 475, 708 | 1,470, 1,960, 1,680 | |
| No hint is given for a pinned page, and a commit with few cold keys loads only those | 373, 519, 509 | 2,170, 2,030, 2,030 | The first half was kept. Alone it gives the group's figures above. |
| A commit that waited is checked again up to three times, however small the cache | 408, 312, 408 | 2,170, 2,450, 2,030 | Dropped |
| Its edits are tried again each time | 396, 321, 294 | 2,170, 2,310, 2,100 | Dropped: these two cost commits of 2,000 keys a quarter of their rate. |

The hints had been 23 MB beside the loaders' 59: a member asked the disk again for leaves that it held.

## Wide commits

`wide --seconds 6` inserts scattered keys into 200 MB with a cache of 32 MB, on four cores and tmpfs, beside a client of 100 commits a second. Medians of three runs, 0.5.0 first:

| `--jobs`, `--job-keys` | Thousands of keys a second | Peak MiB | The light client's p99, s |
|---|---|---|---|
| 6, 12,000 | 27.0; 25.3 | 226; 297 | 8.5; 0.31 |
| 60, 2,000 | 24.7; 21.8 | 182; 306 | 16.4; 0.11 |
| 200, 100 | 28.8; 23.7 | 122; 110 | 1.7; **3.7** |

So admission costs 6 to 18% of their rate, where single runs on a busy machine had shown 30 to 47%. The peak stays within the manual's allowance. Pinning only the pages whose reads were slow did not lower it.
The last row's light client waits twice as long as it did. I infer that a 201st share of the work is less than it asks for, now that its own pages keep leaving the cache.

## A pair

The members had 8.5 GB of files each, and no cap on memory, so the system's cache could hold those. A pair whose reads reach a slow disk was not measured.
At 3 GB the figures were 11.6 ms and 72,400 a second. A busy machine had once given 856 ms there. That did not recur, and was not traced.

## Beside Valkey

Valkey syncs once for a reply, and [promise P6 takes two syncs in turn](two-syncs.md). One bare sync took 0.16 to 0.20 ms, Valkey's whole reply 0.27 to 0.31, and ours 0.47 to 0.58.

With 256 clients Valkey made 97,000 commits a second on 12.7 cores, and the primary 122,000 on 5.2, so it is not short of processor time. Twice Valkey needs a round of 1.3 ms, and one takes 2.0, or 1.6 with the disk to itself.
[An earlier build](twice-valkey.md#what-it-shows) took 0.8 ms where syncs are free, and overlapping them lost.

## The load of `freight`

Each shipment brings about a third of a page of rows in key order, and one booking under a random key. Once the bookings' leaves outnumber the pages that may be unsaved, nearly every booking changes a leaf of its own.
That is three old pages for each new one, whatever the checkpoints do.

With a cache of 64 MB and about 900 MB loaded, saving took 52% of the processor time, and zstd half of that. The writer and its helpers took 22%, and loading 18%. No function outside zstd had over 3%.
So there is no single cost to remove. The primary would have to hold a changed leaf as a patch, as a follower does, so that some thirty times as many fit between checkpoints. That was not built.
A pair loaded 30 GB at 50 MB/s.
`tidemark import` sorts its input, and so does not meet this.

## Wrong guesses

- That the cap on writes made the p99. It gives 71 to 78 ms with no job, but without it a job still costs over 100.
- The first far group took only 10,000 commits a second, and I suspected the throttle. It was the benchmark, which kept 256 KiB in flight to a group, lest a write to a frozen primary block.
