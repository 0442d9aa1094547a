# Why commits were slower during a catch-up

## The problem

The primary's commit p99 during a standard catch-up should be at most 1.5 times its calm value. It was 1.34 to 1.55 times
(dbaf9f0). Then the calm value fell from 4 ms to about 1, and the ratio rose to between 2.6 and 7. The suspects were spool
writes, the encoder's threads and evictions from the cache.

## What it was

A patched driver printed the p99 of each half second, for 4 s at full load before the link came back and 7 s after.
Milliseconds, one run each, on a shared machine at a load average of 26, shortly before 18c4efc:

| Both nodes on | Before the return | During the catch-up | After it |
|---|---|---|---|
| One disk | 3.2 to 9.4 | 2.8 to 12.1 | 0.8 to 2.5 |
| `/dev/shm` | 0.20 to 0.30 | 0.25 to 0.58 | 0.24 to 0.29 |

Without a disk, everything that the primary does for the follower adds 0.3 ms at most, which clears the threads and the
cache. With one, commits were already slow before the follower had returned. The benchmark feeds a shift twenty times as fast
as life, and the checkpoint after that was still running. The follower then writes 400 MB to the same disk.

## What changed

Neither cause arises between a real primary and a ship, so the measurement changed and the product hardly did. `--lead-in`
(18c4efc) ends the time away at the ordinary rate, and takes the calm figure over a whole 20 s between checkpoints. Packing
also yields its core every 0.1 ms (09cf72f), as sealing does; that was not timed by itself.

| 399f863, p99 in ms | Machine | Before | During |
|---|---|---|---|
| One disk, no lead-in | Idle | 1.18, 2.06, 2.75 | 8.35, 10.5, 7.26 |
| Follower in `/dev/shm`, lead-in of 25 s and 33 s | Idle | 1.29, 4.27 | 0.99, 1.18 |
| The same, 40 s | Another benchmark writing to the disk | 5.71 | 6.37 |

A catch-up lasts 3.5 s, so its p99 depends on whether a checkpoint falls in it. Over the 28 s of a catch-up at 20 GB, on one
disk with no lead-in, it went from 2.67 to 4.32 ms. The two causes were not timed apart at 399f863.

With the follower on a machine of its own and a lead-in, the ratios were 1.39, 0.79 and 1.05. The driver was
2 ms from the primary there, which is in both figures. Taking it out of both gives 1.7, 0.7 and 1.06.

## Still open: 20 GB with little memory

With 4,700 MB for both nodes, one disk and a tenth of a shift, the p99 was 3.5 s straight after the flat-out feed, and 41 ms after
a lead-in of 40 s (399f863, one run each). So the seconds need the peak. Neither run was traced. Smaller ones were, and there the peak
left the unsaved pages near their limit, and the writer waited for the end of a checkpoint:
[waiting-for-a-checkpoint.md](waiting-for-a-checkpoint.md).
