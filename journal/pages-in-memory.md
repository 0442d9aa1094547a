# How a parent points at a child that has no hash or place yet

## The problem

A stored pointer is a birth, a hash and a place. A page that a commit has just made has neither of the last two: its
hash comes at the next seal, its place at the next checkpoint, and most pages die before either. Both are meant to be
off the commit path, and readers may take no lock that the writer holds.

## Options

Only the last was built (9b27bf4). The others were ruled out on paper, so their costs are estimates.

| Option | Why not |
|---|---|
| Reference-counted children | Copying an interior page touches up to 70 children's counts, each a cache miss: about 2 µs a copy, against a budget of 3.4 µs for a whole commit. |
| Give each page its place when it is made | The sealer would fill hashes into parents that the writer is copying. A hot parent can miss the same hash for ever, after its child has been evicted. |
| One word that is a pointer or a place | Chosen. |

The image in memory is the image on disk, so a copy is one `memcpy` and a load needs no parsing. The sealer stores a
hash in the child and never writes to a parent. After a checkpoint, pointers are turned into places in the live tree, a
few hundred at a time under the writer's lock: hash first, then the word, atomically. With no counts, memory is freed as
places are, by the interval between a page's birth and death.

A stored page does not record the local counter value at which it was made, and the pointer has no room for one. Its
birth version stands in. That can only hold a place longer than needed.

## What went wrong

- `std::ranges::copy` from `const char*` is a byte loop in libstdc++ 12. Loading `freight` at 2,000 MB took the writer
  23 s, and 14 s with `memcpy`.
- The first memory bound counted only the tip's unsaved pages. Those that a running checkpoint still held came on top,
  and the baseline reached 830 to 858 MB with a 512 MiB cache. They now count.
- A thread test took 100 s under TSan, and I blamed an unfair lock (574721b says so). With a fair one it took 120 s: the
  time was TSan's own. The fair lock stayed, since a writer that never pauses can starve a checkpoint, but that was never
  observed.
- Hashing an interior page reads each in-memory child's header, which was a fifth of a live follower's time. Caching the
  hash in the parent would bring back the race of the second option, so the headers are prefetched instead.
