# Spare threads beside a staged rebuild

## The problem

In a larger database the same commits touch more pages, so the link stops being the limit. At 10 GB a catch-up of 28 MB
took 12.4 s, with the follower's one rebuilding thread busy for 10.6 s. A profile of a cold rebuild at 1,500 MB (only 94
samples, so each share is rough):

| Work | Share |
|---|---:|
| Writing staged pages | 21% |
| Syncing them | 15% |
| Reading and checking base pages | 13% |
| Rereading the new interior pages to find what they replace | 10% |
| Decoding, building and hashing | the rest |

## Options

- **Rebuild chunks in parallel.** Each chunk starts from the open pages that the last one left, so this needs another
  body format, with the seams stitched afterwards. Not built.
- **Move everything but the rebuild itself off the thread** (ffbc36f). Pages are written and synced behind it, base pages
  are read ahead of it, and new interior pages stay in the cache. Each job is one that the rebuilding thread does itself
  if no spare thread has begun it, so nothing waits for a thread, and the simulator runs the same code.

`tidemark bench catch-up --size-mb 4000 --shifts 0.5 --seed 31 --link fast --hold 2`, alternately on an idle machine:

| Commit | Seconds back in step | Seconds to seed | Commit p50 meanwhile, ms |
|---|---|---|---|
| fbff207, before | 6.63, 3.44, 2.98 | 16.7, 12.8, 13.1 | 0.79, 1.00, 0.74 |
| dbaf9f0, after | 2.66, 2.27, 2.53 | 12.5, 11.5, 12.1 | 1.27, 0.93, 1.56 |

The median fell by a quarter, where the profile had suggested a half. The primary shared the follower's disk, and its
commits got slower while the follower wrote faster. On a busy machine one run of each had the order reversed (2.99 s
before, 3.55 s after). The 10 GB and 20 GB runs were not repeated.

The rebuild itself was shared out later, with no new format, and the thread that read base pages went:
[parallel-rebuild.md](parallel-rebuild.md).

## One kind of task

The tasks that write behind a rebuild had a class of their own. `import`, `export` and the reader of backups started a thread for
each piece, with `std::async`. All now use `SpareTask`, which its owner runs if no spare thread has begun it. The risk was that a pool
of as many threads as cores starves pieces that wait for each other, so both were timed: 2.5 million shuffled records, alternately, on a busy machine.

| Seconds | A thread for each piece (5432936) | `SpareTask` |
|---|---|---|
| `import` | 4.8, 4.9, 3.8, 4.4 | 4.8, 4.2, 4.6, 3.8 |
| `export` | 1.4, 1.3, 1.3, 1.7 | 1.4, 1.5, 1.0, 1.5 |
| `restore` | 1.5, 1.2, 1.3, 1.6 | 1.2, 1.2, 1.5, 1.9 |
| `verify` of the backup, median of nine | 1.16 | 1.09 |
| The same on two cores | 1.30 | 1.26 |
