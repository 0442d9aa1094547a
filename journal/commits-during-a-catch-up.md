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

## The stall of 200 ms in the field case

At 12,000 MB, 47b939c5 had a commit p99 of 7.6, 187 and 238 ms during a return, and 168ded72 5 to 8.

**A wrong guess.** I suspected 47b939c5's smaller allowance for old pages. A patched primary logged each wait for a checkpoint, and each slow read, write and sync.
The slow commits of five returns came during [the target's spill](the-convoy.md#spilling-a-target), and those that I read waited for the disk and not for a checkpoint. About 2 s into a body the spill wrote 120 to 290 MiB,
mostly within half a second, and synced none. The system had 190 MiB to cache files in. Syncs of the log took up to 154 ms meanwhile, and reads 40. The spill's size depends on
when the last checkpoint was, which I take for the reason that some runs are spared.

| Option | Verdict |
|---|---|
| Excuse more old pages | Not the cause, and it had got a primary killed. |
| Compress the spill | Not built. It would hold the memory for about a second more, and still write in one burst. |
| Sync every 256 KiB, always | Not built. Where a sync takes 10 ms, commits would lack that memory for 10 s. |
| **That, while the spill keeps to 100 MB/s and memory is not short,** and giving way on its core (0dbda0f1) | Chosen. The two parts were not timed apart. |

A throwaway variant of `bench field --age 0.2` repeated returns after a tenth of a shift, restarting both nodes with each build in turn. Four pairs ran side by side on a quiet machine, with eight cores each.
One pair's output was lost to a time limit. The new build also had [the file for steps](a-depots-return.md#steps-in-a-file), and lacked the rule about memory. The calm p99 was 1.7 to 4.2 ms.

| Six returns each, ms | p99 | The longest |
|---|---|---|
| 960cd6b6 | 359, 6.4, 60, 23, 338, 66 | 454, 27, 99, 68, 392, 169 |
| **With the syncs** | 5.7, 4.7, 3.6, 3.6, 7.9, 6.4 | 17, 39, 8, 10, 23, 16 |

Those are 2.2, 2.6, 1.8, 0.9, 2.1 and 3.8 times each return's calm p99, so **twice is still missed in four of six.** What is left is spread over the whole body. I put it down to the encoder's
share of the cores and the disk, and did not trace it. A disk that writes under 100 MB/s still gets the burst.
