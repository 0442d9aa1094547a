# The commit pipeline

**Problem.** 256 clients that each wait for their reply should get 290,000 durable commits a second, and a lone
client should be within 1.5 times a bare sync plus a round trip. **The first is missed:** 173,000 to 186,000.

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

Threads that spin instead of sleeping were tried only on a busy machine: see [one-writer.md](one-writer.md).

## Memory under an unsorted load

Each edit of an unsorted load copies a leaf, and a seal keeps every page that is replaced while it hashes, so a
late seal makes the next one later. Loading 600 MB of `uniform` with a 512 MiB cache, on a busy machine:

| Option | Peak memory |
|---|---:|
| A batch ends at 4 MB, or at one edit for every 64 pages of cache | 997 MB; 832 MB |
| The writer also waits for a seal that is late while memory is over the cache (dc899f4) | 682 MB |

Waiting whenever old snapshots hold too much was rejected, since a reader's pin could then stop commits.
