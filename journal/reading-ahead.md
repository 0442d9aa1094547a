# Why a catch-up at 20 GB left the link idle

## The problem

At 20 GB with little memory, the standard number of missed commits took 24.4 s for 34.9 MB (b7e2ee6), which a ship's link
carries in 5.6 s. The first guess was that one end read too little ahead.

## Starting reads from another thread

Both ends did read ahead, with one `posix_fadvise` a page. A profile of a cold catch-up showed those calls taking about
6 µs each, a third of the time of both walks. They now run on a thread of their own, with neighbouring pages joined.
`transfer_measure --size-mb 700 --cold`, 32,590 pages, the two side by side, twice, on a shared machine:

| | Encode | Rebuild |
|---|---:|---:|
| In the walk (cf328cb) | 0.52, 0.59 s | 0.93, 0.86 s |
| **On their own thread** (f380005) | 0.38, 0.35 s | 0.74, 0.65 s |

## What limits it now

The guess was mostly wrong. At 10 GB on a quiet machine (03a3161, one run, files in the system's cache), the source encoded
the 25 MB in 1.9 s, and the follower was in step after 12.4 s. Its one rebuilding thread was on the processor in 95% of
the samples. In a larger database the same commits fall on more pages, and each costs a read, two hashes and a write,
however few bytes describe it.

That thread's profile is flat: no function of ours is over 4%, and writes and syncs are 11%. The remedy is to rebuild
several key ranges at once, which needs chunks that do not depend on one another. That was not built, and the 20 GB run
was not repeated. [parallel-rebuild.md](parallel-rebuild.md) has what was done in the end.
