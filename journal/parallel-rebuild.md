# Rebuilding a body on several cores

## The problem

Time grew with the pages changed, not with the bytes sent. At 20 GB a tenth of a shift left a ship's link idle three
quarters of the time, with one rebuilding thread busy throughout ([reading-ahead.md](reading-ahead.md)). Moving reads and
writes off that thread had saved only a quarter ([staging-threads.md](staging-threads.md)). The same thread kept a follower of
`churn` out of step ([slow-followers.md](slow-followers.md)).

## Options

| Option | Verdict |
|---|---|
| Chunks that rebuild independently | Not built. It needs a new format, seams stitched afterwards, and a resume state with gaps. |
| **Subtrees of one chunk at once** (2c6dc8d) | Chosen. No format changes, and a chunk still succeeds or fails whole. |

Two earlier entries say that a new format was needed, and that was wrong. A page's bound never depends on a held cell, so
that reading ahead can skim a chunk. The same skim gives the key range of every subtree, which is all that building it
needs. The price is a barrier at the end of each chunk, and a serial skim and top: 46 ms of the 670 ms below.

## Making it scale

A throwaway program encoded and staged 52,499 pages in 33 chunks (`freight`, 2,000 MB, a tenth of a shift), with files in the
system's cache. Elapsed seconds, on a shared 32-core machine at a load average of 29 to 47, one or two runs each:

| Helping threads | 0 | 1 | 3 | 6 |
|---|---:|---:|---:|---:|
| Rebuild, one lock around the page sink (2c6dc8d), on disk | 0.67, 0.66 | 0.52 | 0.45 | 0.39, 0.40 |
| The same, in `/dev/shm` | 0.57, 0.55 | 0.48 | 0.41 | 0.37, 0.34 |
| **A batch of pages for each thread** (0b4b5c6), in `/dev/shm` | 0.66 | 0.39 | 0.23 | 0.19, 0.18 |
| The same, on disk | 0.58 | | | 0.19, 0.18 |
| Processor seconds for that | 0.69 | | | 0.92, 0.93 |

I blamed the disk for the first row, until the second showed the same. The lock covered only a 4 KiB copy and a checksum, a
tenth of a page's cost, and still doubled the processor time. Now each thread fills a batch of its own and takes up to 64
places at once, which also keeps its pages together in the file.

That made the source the slower end. Most of its walk is reading and checking pages, so helpers now do that ahead of it
(0b4b5c6): 0.35 s alone, 0.26 s with one helper, 0.19 s with four and 0.18 s with six. From a cold file it went from 0.34 to
0.23 s. Encoding leaves in parallel too was not built, since both ends now pass about 280,000 pages a second.

Finding which old pages a staged tree replaces was a tenth of the work, so it would have become most of the time. It is cut
at the bounds that both trees share, and the pieces run at once. Trees of different heights are not cut.

## On real processes

An idle machine, one run each, `catch-up --size-mb 6000 --shifts 0.2 --link fast --hold 2 --seed 71`:

| Commit | In step after | Lag p99 in the next 2 s | The follower's processor seconds, seeding included |
|---|---:|---:|---:|
| 47305ea | 3.55 s | 814 ms | 62 |
| 0086dd7 | 1.67 s | 271 ms | 63 |

## Memory at the finish

Reading the code for this showed three lists of every replaced page, 48 bytes a page in all. That is little at 2 GB, but by
arithmetic 480 MB for a shift at 200 GB. They are now bitmaps (d545b48). A list gave each page's birth, which decides
which old snapshots keep it. The bitmaps are grouped by the versions of the five oldest snapshots, which decides the same
for those, and errs toward keeping for any others.

## Live steps

A step of `freight` is about 1,000 pages, and stays on one thread: sharing costs a third more processor time, and a follower
has half a core. A profile of that thread (db7a9c6, 0.31 of the follower's 0.41 cores) had SHA-256 at 28%, and nothing else over
7%. I found no saving worth its code.

## At the release

All at 399f863. The standard case was limited by the link before, and gains little. Alternately on a shared machine (load
average 9 to 14, `--seed 82 --hold 2`):

| Commit | In step after, s | MB | The follower's processor seconds, seeding included |
|---|---|---|---|
| 47305ea | 3.63, 3.72, 3.78 | 18.0 | 16, 18, 18 |
| 399f863 | 3.44, 3.50, 3.49 | 18.2 | 22, 23, 24 |

The follower now takes a third more processor time, as the threads did above, even where they gain nothing. `long-keys` went from 11.3 s
to 1.8 s. A whole shift at 20 GB took 28.3 s for 174 MB, which is the link's own time. A tenth of one took 6.2 s
for 31 MB, against the link's 5.0 s. On one disk with no lead-in, that run's commit p99 was 268 ms, which I did not trace.

A first try at the whole shift, with the primary's default cache, had not finished loading and feeding after 640 s, and
gave no figure. So no catch-up at 20 GB has been timed with little system memory since the 24 s of b7e2ee6.
