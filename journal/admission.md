# Admission

**Problem.** An import of 60,000 scattered keys cut a cached load of 15,000 commits/s to about 420, with waits of 10 s. There was one queue, and the writer waited until the
first arrival had its pages. Under overload, whichever connection was answered first took the freed room, so shares differed 200-fold.

All runs were on a 32-core machine with a load of 60 to 300 from other work. So rates and read counts mean more than the tails do. Each figure is one run unless several are given.

## The import

430 MB under random keys, a cache of 64 MB, and a disk of 3,000 reads a second. Each of the import's commits has 3,856 keys.

| Step | Cached commits/s | p99, ms | The import, s |
|---|---:|---:|---:|
| Before | 404, 437, 402 | 1,400 to 5,980 | 11.1, 10.5, 10.6 |
| A queue for each connection, and a place in the order only once loaded | 13,829, 13,780 | 266, 316 | 10.9, 11.0 |
| The edits are tried on copies first | 14,980, 14,987, 14,981 | 23, 16, 9 | 13.5, 13.5, 13.3 |
| Slow reads are told by the clock, and leaves are pinned | 14,975 | 25 | 10.1 |
| A group of three, with the code of the third row | 14,881 | 82; 30 before the import, and 59 after | 14.0 |

The disk made 2,950 to 3,000 reads a second in every row.

- **Guessing siblings is not enough.** With the queues alone, timers showed the writer reading 10 to 1,600 pages in each large commit, and taking up to 400 ms. Two keys in one leaf, or a split that fills a neighbour, need
  siblings that no key needs alone. A capped disk serves in bursts, so each such read can wait 100 ms behind the next commit's. Trying the edits finds them exactly. A better guess was not built, since each miss costs as much.
- **A wrong turn.** To try the edits only after real reads, the loader first asked for each page without waiting. The import then took 27% longer at the same rate of reads. Probably that starts a small read, where a
  waiting one also takes the neighbours. It now times its reads.
- **Pinning** matters where unsaved pages take most of the cache and the system keeps no copy. A pinned page is found by place and hash, and the hash does not cover pointers. So only pages with none are pinned.

## A job that saturates the writer

`tidemark bench batch-job --size-mb 1000`: `freight`, a cache of 40 MB, and two jobs of 700 keys a commit. Each commit fills nearly all the memory for unsaved pages. Writes are capped too, which gives a p99 of 80 to 87 ms with no job.

| Step | Cached commits/s | p99, ms | The jobs' keys/s |
|---|---:|---:|---:|
| The first three rows above | 9,943; 5,914 | 4,070; 4,730 | 5,075; 4,900 |
| A connection keeps its turn while its next commits are checked, and a read counts 8, not 2 | 14,754 | 479 | 4,812 |
| Heavy commits wait for a checkpoint first | 15,070 | 99 | 5,512 |

## Overload

`tidemark bench overload --size-mb 100`: one core, and 64 connections that join in turn and have pipelines of four depths.

| | Commits/s | For each connection | The light client's p99, ms |
|---|---:|---:|---:|
| Before | 221,895 | 79 to 16,479 | 591 |
| Fair queueing, and an equal share of the outstanding bytes | 228,272 | 3,558 to 3,575 | 56 |

The two were not measured apart.

## Options that were not built

| Option | Why not |
|---|---|
| Deficit round robin | A commit pays before it goes. One of 250,000 keys would wait while every other connection did as much, and its pages would leave the cache. |
| One call to the node for each connection | It costs a wake-up for each commit. Calls are answered in parts instead. |
| Loading all large commits side by side | Together they outgrow the cache, and all end late. |
| The queues in the library | Each of its threads has one commit under way. It uses the loader alone. |

## Peak and a lone client

`commits --size-mb 100 --seconds 3` on tmpfs, alternately. The machine was too busy for these to show a change of a few percent.

| | Before | After |
|---|---|---|
| 256 clients, commits/s | 54,574, 49,407, 77,208 | 62,330, 39,986, 37,237 |
| One client's median, µs | 51, 51, 54 | 47, 49, 34 |

On an idle EPYC with 32 cores, bc5417f2 against 1dd15c63, alternately, the ranges overlap:

| Commits/s | Before | After |
|---|---|---|
| `commits --size-mb 200 --clients 256`, on a disk | 150,023, 116,360, 136,879 | 121,257, 143,722, 156,757 |
| The same with one client | 1,893, 1,630, 1,740 | 1,784, 1,528, 1,836 |
| `load --size-mb 600 --shifts 1`, on tmpfs | 386,425, 346,363, 442,124 | 353,448, 439,154, 438,704 |

On the shared machine, with a load of 50 to 70, and with other changes in the new build too:

| | Before | After |
|---|---|---|
| 256 clients, commits/s | 86,282, 138,994, 175,586 | 113,103, 151,838, 151,488 |
| One client, commits/s | 7,769, 8,082, 8,625 | 13,160, 7,340, 6,767 |
| `load --size-mb 300 --shifts 3`, MB/s | 152, 163, 172 | 154, 144, 178 |
| Its one pipelined connection, commits/s | 353,474, 367,266, 419,647 | 343,538, 355,690, 385,727 |

The last row is 3 to 8% lower in every pair, which the idle machine did not show.

## A group beside a job

On an idle machine, six runs of `batch-job --size-mb 1000` kept the rate. The p99 went from about 50 ms to 88 to 161 on one primary, and to 315 to 831 on a group. The first cause below is inferred, and timers in the member's writer showed the second.

| Cause | Change | Effect, at 600 MB on a machine with a load over 100 |
|---|---|---|
| Several heavy commits were proposed before the first had taken its memory, and all then waited for a checkpoint. | Beside light commits, a heavy one waits while those ahead may need all that is left. | No such wait in 8 s of jobs. The waits before it were not counted. |
| The writer read the leaves' parents again. | They are pinned too, and dropped when their place is used again. | 22,100 pages read for 36 heavy commits; 8,200 for 31 |

That machine could show no change in the p99: it was 321 ms without the parents and 421 with them. The writer still read 0.4 MB from the capped disk, where each read can wait 100 ms behind the loaders'.
I infer that those are leaves which were unsaved when their commit was loaded, and which a checkpoint then put out of the cache.

## Sorted and wide commits

Five million sorted keys went between 1.5 million others, 4,000 to a commit. All 16 loaders asked for the same leaf, for each of its keys. Now one operation stands for the keys of a leaf.

| Processor seconds, one run each | 0.5.0 | Before | Now |
|---|---:|---:|---:|
| The sorted keys | 9.6 | 14.1 | 8.7 |
| 200 connections, 10 commits of 100 scattered keys | 11.7 | 12.9 | |
| 60 connections, one commit of 2,000 | 7.0 | 7.4 | |
| 6 connections, two commits of 12,000 | 8.4 | 8.2 | |

So wide commits take no more work than they did, and what they have lost is in waiting. At a load of 80 they took 0 to 40% longer, and the last two peaked at 290 MiB against 175. Each connection's first commit is loaded however far
the writer is behind, which fills the 64 MiB for pins. A limit over all connections would let one cold import hold up every other large commit, so it would have to count only those that are ready. That was not built.

## What is left

- In `overload` on two cores, a group's shares were within 1.01, and the light client's p99 was 150 ms.
- A member applies entries in order and without helpers.
- Others still wait while the writer applies a large commit: 12 to 45 ms for 3,856 keys.
- A range whose ends are cached is not loaded, so the writer reads the pages above its leaves.
- A standby applied each import commit in 50 ms, where the primary's loaders took 900. Its hints join neighbouring reads, so hints might make a dense import several times faster.
