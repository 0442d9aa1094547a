# The archive

A bad `DELRANGE` could be undone only from the last whole backup, which dropped later bookings. The targets at 15,000 commits/s: a newest
point at most 15 s old, a day's deltas smaller than the compressed log (6.9 MB for each 10 s of `freight`), any restore within twice a plain
backup's, and under a tenth more commit p99.

## What a delta costs

`tidemark bench archive --size-mb 2000 --seconds 180` at 538e8f40, once, on four cores of a busy machine, in memory:

| File | Pages | MB |
|---|---:|---:|
| Base | 483,000 | 159 |
| Delta over 10 s | 41,000 | 1.73 |
| Over 50 s | 67,000 | 6.0 |
| Over 140 s | 80,000 | 12.9 |

The newest point was at most 10.7 s old, and the deltas took 0.42 of the log. The three longest chains, with half the base's pages again,
restored in 1.28, 1.32 and 1.36 times a plain backup's time. I had guessed that a delta's page costs 1.5 times a backup's, since the old one must
be read. It costs 0.55 to 0.75, probably because it is stored as a patch. The plan now counts 0.8.

Commit p99 was 2.98 ms before, 3.43 with the archive and 0.73 after, and the primary used 0.85, 0.87 and 0.84 cores. The two calm stretches
differ fourfold, so this machine cannot settle that target.

## The ladder

Each point is one file, and the only choice is its parent. I reasoned about two fixed ladders and built neither. Day, hour and 10 s
puts up to 360 deltas of 8% of the pages on a 2 GB base. A fan-out of six has five levels at 200 GB, where deltas barely overlap, so it stores
most changes five times. So the plan goes by the pages and bytes of the files that it has.

A model with deltas that grow as a power of their span, fitted to the table and **extrapolated** to 20 and 200 GB, over two days. Each cell is MB for
each point in deltas + bases, and then the longest chain's pages over the base's:

| A merge must free | It takes in neighbours up to | Base at a delta of | 2 GB | 20 GB | 200 GB |
|---|---|---|---|---|---|
| 1/3 | 1.25 times its largest | 1/2 of one | 4.7 + 0.9, 1.92 | 6.8 + 1.0, 2.79 | 8.2 + 0.9, 2.61 |
| 1/3 | 1.25 | 1/4 | 3.7 + 1.5, 1.92 | 6.1 + 1.3, 1.88 | 6.1 + 1.9, 1.87 |
| 1/3 | 2 | 1/4 | 3.8 + 1.9, 1.91 | 5.1 + 1.6, 1.88 | 6.1 + 0.9, 1.87 |
| 1/2 | 2 | 1/4 | 3.8 + 1.9, 1.91 | 5.3 + 1.9, 1.88 | 6.1 + 1.9, 1.87 |
| **1/5** | **2** | **1/4** | 3.8 + 1.9, 1.91 | 4.8 + 1.6, 1.88 | 5.5 + 0.9, 1.87 |

The first row was my first guess. It kept an old base too long, and paid for a large delta from it again and again.

One real run of the chosen plan, at 2 GB for 120 s with another seed: an age of 10.4 s, 0.36 of the log, and restores of 1.39, 1.57 and 1.66 times a
plain backup's, for chains of up to 1.85 times the base's pages. Commit p99 was 2.86, 2.08 and 0.94 ms before, with and after. Neither run was long enough for a second base.

With random keys at 2 GB one delta changes a quarter of the pages, and is as large as the log. No ladder meets both targets there. The plan bounds the
room, in the model at five times the deltas', and chains reach five times the base's pages. Merging a chain as a stream, so that each page is built
once, would lift that. It needs another rebuilder: this one finds held pages from the root down, and a base is built from the leaves up.

## Other decisions

- **No index.** It would have to change, and a copy could get it before its files. Each file's trailer names its parent and the point before it,
  so a missing file is named even if nothing builds on it.
- **Points age by the writer's running time,** which is also their name. No wall clock is used for expiry. Time in which the writer
  is stopped does not count, which only keeps more.
- **Two fetches at once.** A base takes 17 minutes at 200 GB, so small deltas go on from the old chain meanwhile.
- **Revocations** ride in a delta's header only when the ticket's hash of them differs. A restore takes the later ones too.
- **`diff --until` uses one scratch store.** A delta serves any base from its floor up, so the second point is built on the first even across
  branches, and equal subtrees are skipped by hash. `CHANGES` then shows later writes, also of the same value.
- **The guarded import** tries 4,096 records as one commit, and sends them singly after a conflict.

## On a quiet machine

`bench archive` at c0bf4fc6; [figures-of-0.4.0.md](figures-of-0.4.0.md#an-archive) has the table. Two runs at 2 GB (in memory, seeds 4402 and 4403) shared the machine with one at 20 GB (on disk, seed 4401), on 16 cores each.

- **At 2 GB every target is met:** 10.0 s, 0.25 of the log, restores of at most 1.35, and a commit p99 of 1.04 and 0.97 times that without. In memory that shows the processor's share alone.
- **The age at 20 GB read 65.8 s, a miss as measured.** The scenario starts to look when the first base arrives, and a base is as old as its transfer took, here about a minute.
  Five deltas followed in 50 s, which is one every 10 s, but their ages were not recorded apart. Later bases are fetched beside the deltas; no run at 20 GB has had one.
- **Commit p99 at 20 GB is not settled.** It was 2.00 ms with the archive and 1.79 after, which is 1.12, and 6.84 before, just after the load. The primary used 1.62 cores before and with, and 1.49 after.
  It fell throughout, so one run cannot tell the archive's part from the load's wake. The p99 during a base is not measured at all.
- At 20 GB the deltas took 20.6 MB against a log of 75.9, and the longest chain restored in 37.9 s against 41.8. My time limit ended that run before its two shorter restores and its check of the answers.
