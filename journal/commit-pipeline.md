# The commit pipeline

**Problem.** 256 clients that each wait for their reply should get 290,000 durable commits a second, and a lone
client should be within 1.5 times a bare sync plus a round trip. The first design gave 173,000 to 186,000.
[Helpers that stay awake](#helpers-that-stay-awake) came next, and [commit-latency.md](commit-latency.md) has the lone client.

Runs are `tidemark bench commits --seconds 6` on `freight`, at f79adc2, on an otherwise idle 32-core virtual
machine that also ran the clients. Each variant is that commit with one line changed. Each figure is one run.
On a busy machine one binary gave 34,000 to 89,000, so nothing was tuned there.

| Variant | Data | Commits/s | p99, ms |
|---|---:|---:|---:|
| As committed | 2,000 MB | 172,618; 186,010 | 2.7; 2.7 |
| Every leaf outside the cache goes to a loader thread | 2,000 MB | 161,349; 179,038 | 3.1; 3.0 |
| As committed | 200 MB | 175,522; 167,900 | 3.9; 3.2 |
| The writer turns to syncing after each batch | 200 MB | 179,589; 163,272 | 3.4; 3.3 |
| No helper threads | 200 MB | 192,088; 181,335 | 2.3; 2.6 |
| 12 client threads in place of 4 | 200 MB | 211,150; 167,063 | 2.2; 3.4 |
| The same, and 16 network threads in place of 8 | 200 MB | 200,777; 170,081 | 2.3; 3.2 |
| 12 client threads, on tmpfs, so that syncs are free | 200 MB | 232,567 | 2.6 |
| 1,024 clients | 200 MB | 373,694 | 7.7 |
| 1,024 clients, no helper threads | 200 MB | 301,158 | 7.0 |
| One client | 100 MB | 3,215, at 0.296 ms each | 0.58 |

## What it shows

- **The limit is the length of one round, not capacity.** With 1,024 clients the same code passes the target.
  With 256, a round would have to take 0.88 ms, and it takes 1.0 ms even with no disk. A round is a chain of
  turns: the client's thread, a network thread, the writer, the sync and the network thread again, each serving
  a batch while the rest wait. Timestamps on a busy machine put 2.1 to 2.8 ms of a 3.3 ms median round inside the
  pipeline: 0.3 waiting for the writer, 0.4 in it, 1.2 to 1.9 waiting for a sync or in one, 0.2 elsewhere.
- **Helper threads cost 8% at 256 clients,** where batches are small, and gain 24% at 1,024 and on a bulk load
  (245 and 274 MB/s against 183 and 166). I had expected them to help everywhere. A helper is now woken for 96
  edits instead of 24 (2e7bd70). That setting itself was not timed on the idle machine.
- **Keeping the writer on its core (257e153) made no difference that two runs can show.** I expected the top of
  the tree to stay cached and a wake-up to leave the critical path. It stays because it is no more complex.
- **Reading a leaf on the caller's thread when the operating system has it** gained 4 to 7%. Commits keep their
  order, so one hop to a loader holds up all those behind it.

## Helpers that stay awake

The first finding above was half wrong. Timestamps in every stage showed the writer busy 95% of the time, at 5 µs a
commit. It is the capacity that makes a round long: batches grow until they share enough pages to keep up. Over 40% of
that time is copying three pages a commit, which one core cannot do faster. A batch of 40 commits has 14 lanes, the
largest with 30% of the edits, but waking a helper costs about as much as its share.

So a helper now gets as few as 10 edits, and spins for 0.3 ms afterwards, as does the thread that has just acknowledged a
large sync (f4692d9). The writer also stopped sharing `malloc`'s locks with the network threads (9575f2f).

| `commits --seconds 4 --threads 8`, idle machine, one run each | Commits/s | p99, ms | Cores |
|---|---:|---:|---:|
| Before (2c6dc8d) | 178,990 | 2.5 | 5.6 |
| Helpers for 10 edits, asleep between batches (2ea6731, one line out) | 199,425 | 2.3 | 7.3 |
| **The same, awake** (2ea6731) | 219,171 | 2.3 | 10.4 |
| On 4 cores with 200 MB, asleep (b0d204b, one line out) | 104,038 | 5.2 | 2.2 |
| On 4 cores, awake (b0d204b) | 98,196 | 5.8 | 2.3 |

At 399f863, three runs beside Valkey gave 231,081, 190,051 and 221,272, against its 102,952, 84,077 and 93,876.

Spinning buys 10% for three cores, and loses where cores are few. So it needs 16 cores (c252ed5), and batches that come
within 0.3 ms of each other (815e33e). At 15,000 commits/s batches are far too small for it.

Three more designs:

- **Lanes shared through `SpareThreads`,** in place of a helper of their own: 30 lines fewer, and the writer then sleeps on a
  lock where it had yielded. `commits --size-mb 1000 --seconds 6 --threads 8`, alternately with 232b83c on an idle machine,
  gave 219, 223, 232, 226, 230 and 242 thousand commits/s against 235, 226, 223, 238, 251 and 254. The ranges overlap, but five
  pairs of six were slower and the median was 3.7% lower, so it was dropped. It came back in d8dd799, where the writer yields for a while before it
  sleeps, which leaves one way to share work. On 8 cores, four alternate runs gave 146, 146, 152 and 137 thousand against 145, 149, 154 and 138. It was
  not timed on the 16 cores or more at which the helpers spin.
- **Network threads that poll** while commits are outstanding, on a lightly shared machine with a faster disk: 285,487
  against 293,403 commits/s, for four more cores. Dropped before it was committed.
- **Logging a batch before applying it,** so that the sync overlaps the writer. Not built. With helpers a batch takes
  0.12 ms of a round of 0.8 to 1.1, which bounds the gain. And a record would have to be taken back when its batch met a
  damaged page, or a crash just then would leave a log that cannot be replayed.

What remains of a round on that lightly shared machine: 0.2 ms outside the pipeline, about 0.2 waiting for the writer and
in it, 0.3 waiting for a sync and in one, and 0.1 in hand-offs.

## One connection that pipelines

Such commits were 16% fewer than in 0.1.0, and had never been profiled. `load --shifts 1` now reports their rate (133727b). Timers in the writer gave these
milliseconds of each second, on an idle 32-core machine with `--cache-mb 512`:

| | The record | Dividing | The lanes | The log | Moving the tip | Waiting for a checkpoint |
|---|---:|---:|---:|---:|---:|---:|
| The load | 70 to 145 | 70 to 140 | 490 to 600 | 80 to 95 | 45 to 70 | 0 to 50 |
| The shift's commits | 60 to 80 | 75 to 85 | 390 to 515 | 55 to 70 | 100 to 150 | 10 to 190 |

So the writer limits both, and 40% of its time is serial. **The loss was the last column:** with a cache of 1,024 MiB it was 0, and the rate
395,000 against 0.1.0's 387,000. I had first blamed the network thread, which was 88% busy, over half of it looking for cold leaves. It was as busy in 0.1.0.

Each figure is one run, and runs of one build differ by a tenth, so few of these gains are certain.

| Change | Alone | |
|---|---|---|
| A loader looks for the cold leaves of a call with 48 edits or more | 300,000 and 319,000 against 312,000 while checkpoints held the writer up. With the larger cache 379,000 against 345,000, in a run that also lacked the next row. | be65e16 |
| A loader has the system back the next frames with memory | The load, with a cache of 1,536 MiB: 189 against 172 MB/s | be65e16 |
| Batches of at most 2,048 edits, and the writer keeps its buffers | The record had taken 160 ms with the larger cache's batches, and batches that a split sent back 65 to 100. With other changes, 203 against 189 MB/s. | be65e16, 1c7df95 |
| A helper frees the replaced pages, beside the largest lane | Not timed alone. It is most of "moving the tip". | 1c7df95 |
| A split leaf's entries go into the parent in place | No gain that a run could show: 215 MB/s with it and 238 without, beside another switch | 8f49680 |
| Dividing on all threads | 54 to 115 ms as before | Dropped, uncommitted |
| Seven helpers, not four | 363,000 against 379,000, and the same load. The largest lane sets the time. | Dropped |

## Overload

200 connections of `redis-benchmark -P 2000 -t set -d 200`, with random keys, keep 400,000 commits on offer. With
`--cache-mb 64` at bb6cabd the primary took about 50,000 a second and refused none. Its memory was 136 MB after 3 s,
and 143 to 145 from 12 s to the end at 30 s. The rest waits in the clients' sockets.

## Memory under an unsorted load

Each edit of an unsorted load copies a leaf, and a seal keeps every page that is replaced while it hashes, so a
late seal makes the next one later. Loading 600 MB of `uniform` with a 512 MiB cache, on a busy machine:

| Option | Peak memory |
|---|---:|
| A batch ends at 4 MB, or at one edit for every 64 pages of cache | 997 MB; 832 MB |
| The writer also waits for a seal that is late while memory is over the cache (dc899f4) | 682 MB |

Waiting whenever old snapshots hold too much was rejected, since a reader's pin could then stop commits.

## Memory at 20 GB

A primary with `--cache-mb 1400` (1,468 MB) had peaked at 2,127 MB in a catch-up at 20 GB. I guessed that the catch-up's
snapshot kept seven eighths of the cache, with later changes on top, and limited a large cache to half unsaved (51d7a5d).
Then I could not make the old code do it. At 47305ea, on a shared machine:

| Attempt | Peak, MB |
|---|---:|
| A catch-up at 7,500 MB | 1,633 |
| Two pins at 100,000 commits/s, 6,000 MB | 1,579 |
| A pin of 1,006 MB of unsaved pages, under a load of random keys | 1,588 |
| The same load with the limit, so that the pin had 736 MB | 1,587 |

The 2,127 MB were measured at b7e2ee6, when the pages that a checkpoint or a snapshot kept could evict clean pages but
did not hold changes back, so they came on top of seven eighths of the cache. de16567 and 162a0a6 had since changed
that, and the run had not been repeated. The limit stays for what it does
do: beside that pin it left 500 MB for new changes instead of 270.

At 399f863 the same catch-up peaked at 1,610 MB. **But commits stalled in it:** their p99 was 3.5 s, where the old run,
which held nothing back, had 19 ms. This is one run and was not traced. Most likely the missed commits, sent flat out, left
unsaved pages at their limit, the catch-up's snapshot then lowered that limit, and the writer waited for a whole checkpoint
on a disk that the follower was using too. The limit of half the cache may make that wait more likely. Freeing pages as a
checkpoint goes, and not only at its end, would turn such a stall into a slower rate. That is not built.
