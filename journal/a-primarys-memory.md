# What a primary takes beyond a large cache

## The problem

At 200 GB the primary peaked [939 MiB beyond its cache](page-lists-at-200-gb.md) of 16,000, and 592 in the run before. The limit is 512. A 24th of such a cache is already kept free, so 1,580 MiB were unexplained.
That was put down to the long return. But the benchmark gave one peak for all the primary's processes, **those of the set-up included.** It now prints a peak for each phase.

## Where it is

Every 2 s a script split the primary's resident memory by kind of mapping: the pages' slabs, the records' rings, and the heap. Another walked the heap's chunks and counted them by size. Each column is one run of `freight`.

| MiB beyond the cache | 20 GB, with a cache of 1,600 | 55 GB, with 4,400 |
|---|---:|---:|
| The part that is kept free | 45 | 162 |
| The load | 39 | -4 |
| The folded absence | 72 | -27 |
| The return | 121, stopped midway | 98 |

**The return took no more at the larger size.** At 55 GB its heap rose by about 140 MiB, and fell again when the follower was in step. That fits the steps and patches which wait for it, within the budget of 256.
The records' indexes had about 90 MiB, where their share is 70. A return of `dispatch` that went on for 180 s, with a cache of 8,000, took 52.

The load showed something else. As the stored data grows, [records take over](stored-pages.md) a part of the cache, a 64th at a time. At each such change the peak rose 100 MiB above the usual, and the slabs fell late and unevenly.
The cache evicts pages all over the pool, and a slab goes back only when half of it is free. New pages fill the oldest slabs first, so the newest do drain, but only as the cache turns over.
The records waited for eight checkpoints, whatever the size. **A turn takes four times as long in a cache four times as large, in which the changes are four times as large too.**

## At the real cache's size

Records begin to grow once 24 GB are stored, which did not fit here. So a throwaway build began at 4 GB, and loaded until they had 1.4 GB. At 200 GB they get over 4.

    tidemark bench real-size --size-mb 56000 --primary-option=--cache-mb=16000 --roomy-primary

| One run each | Before | With pages moved |
|---|---:|---:|
| The load's peak beyond the cache, MiB | 75 | **-310** |
| The same, beyond the part that may be used | 720 | 335 |
| The slabs at their worst, beyond their share | About 500 | About 30 |
| The load, MB/s | 194 | 185 |

Before the records grow, `PageCache::compact` now copies the pages of the newest slabs into the holes of the others. It leaves a page that anyone else holds, and tries again at the next checkpoint.
No read or transfer does more work, and nothing happens while the shares stand. The loads shared the host with other programs, so their speeds say little.

Most of the 335 is the heap. For up to 10 s after a change it keeps the old indexes beside the new ones, which is about 200 MiB here.

**That this made the 939 was inferred.** [The next run at 200 GB](0.6.0-at-200-gb.md) then stayed 140 MiB under the cache. It made 720 of the 1,580 with a third of the growth, and nothing else that was found grows faster than the part that is kept free.

| Not built | Why |
|---|---|
| Evicting the pages of the newest slabs | The pool is the process's. What a store caches would depend on other stores, and the simulator would not repeat. |
| Letting the records wait until the memory has gone back | Likewise, and an idle cache would never turn over. |
| Shrinking the cache whenever the process is too large | It would leave the same holes. |

## Wrong guesses

- **The body.** The encoder, its helpers and the chunks of a body of 387 MB left nothing that grew.
- **The records' index,** since a walk leaves many small patches in the rings. It does pass its share, but by 2% of the rings, which the free part covers. With [other data](other-returns-with-a-faster-primary.md#the-followers-memory) it is 8%.
- **The lists of a checkpoint,** in a fold that leaves a third of the cache unsaved. The heap rose by 80 MiB at 55 GB.
