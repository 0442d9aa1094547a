# At 60 and 120 GB

## The problem

The field case had been tuned at 12,000 MB. A part of one run at 60,000 MB showed a follower that served only 14 s after a kill, against 4 s at
12,000 and a target of 5. Nobody had run `verify`, a backup or a whole shift there.

`bench returns` (c473ccb) lets the slow preparation happen once, and keeps the load on while builds are swapped. The trials below used it on two virtual machines at
60,000 MB, with the field's memory and disk. The follower had been seeded, had come back from 0.4 of a shift, and aged by 0.3 more during them, so later rows
are of a more scattered file. Each figure is one sample, and a kill falls anywhere in a checkpoint's cycle.

## The follower's restart

**The cause was the cache.** Checkpoints came when the unsaved pages filled their share of it, so five times the memory gave five times the log. Replaying it
is one read of the disk for each page that it replaces, and the disk does 3,000 a second. At 200 GB it would have been the full 20 s of steps.

I traced one replay of 15,000 pages, in windows of 32 kB:

| | Pages | Windows for their whole records | Patches | Windows for those |
|---|---:|---:|---:|---:|
| Leaves | 8,600 | 6,900 | 6,900 | 3,700 |
| Level 1 | 6,000 | 2,900 | 27,100 | 2,400 |
| Level 2 | 440 | 130 | 1,100 | 220 |

The load replaces about 20,000 pages a second. **So 5 s on that disk allow 0.7 s of log,** and the log reaches back to the start of the last checkpoint that has ended.

A checkpoint is now also due after a number of replaced pages, once 8 GiB are stored (53d5f22). In a smaller file the windows overlap more, and its cache is small enough anyway.

| `--replay-pages` | Checkpoints a second | Cores | MiB/s written | Serves after, s |
|---|---:|---:|---:|---:|
| No limit | 0.2 | 1.0, 1.1 | 4.3, 5.6 | 10.6 |
| 30,000 | 0.7 | 1.3 | 7.4 | |
| 20,000 | 1.0 | 1.3, 1.4 | 8.1, 8.3 | 8.8 |
| **10,000** | 1.2, 2.0 | 1.5, 1.6 | 8.6, 9.2 | 6.2 |
| 10,000, with level 2 written whole (53d5f22 alone) | 1.8 | 1.5 | 13.5 | 6.6 |
| 6,000 | | 1.5 | | 5.2 |
| 10,000, with one patch on a parent in place of eight | 1.7 | 1.6 | 13.8 | 4.6 |

The lag did not change: p99 of the follower's own `lag_ms` was 0.42 to 0.49 s for each of the first four. Below 10,000 the checkpoints follow each other without a pause, at some 40 µs a
page spread over many functions, so a lower limit gains little. **I chose 10,000,** as the nearest to the target. It costs half a core and 4 MiB/s, and a follower whose disk is fast, or wears, can raise it.

**Level 2** was my one right guess. Its hot pages grow with the data, nearly all change in any half second, and each was written whole and twice. A follower now patches them
(3981ba9). A damaged patch then costs it a repair of some 25 MB of pages. A primary keeps the second copy, since it may have nobody to ask.

**Short chains** were my wrong one. I expected parents with up to nine records each to be most of the reads, but their patches are recent and lie together. The windows for each
page were 1.05 with one patch and 0.98 with eight, so that row's 4.6 s was a lucky moment. It was not committed.

**A checkpoint on a saturated disk** is what breaks the bound. Two kills soon after the follower had got in step took 13.4 and 18.6 s, with 0.3 checkpoints a second
before the second. The warm-up and the cleaner wait for the disk between a checkpoint's steps. A thread of their own for the warm-up and the scrub was the second of those two, so I dropped it.
The cleaner and the warm-up now stand back while the next checkpoint is due (39357fc). That went in unmeasured. The [final runs](figures-of-0.3.0.md#at-larger-sizes), at 62e5c7d, then made
2.4 and 2.5 checkpoints a second at 60 GB and served in 5.1 and 5.8 s. But their follower was less aged and its cleaner had not begun, so they do not show what the change gains. **The 5 s are missed.**

Not built:

| Way | Why not |
|---|---|
| Log the old records that a step replaces, so that replay reads one run | About 14 MB/s more, by the sizes of the records |
| Make steps wait when the log is too long | A hard bound, but a follower at its disk's limit would then never get in step |
| Serve during the replay, and rebuild a key's path when it is asked for | The one way to 5 s at any size with rare checkpoints. A step's pages can be checked only against the whole root, so it needs every leaf's hash in the log, and a second kind of page. |

The time to get in step again grew as the file aged, from 85 s to over 200 s, while the follower's reads in step went from 1,400 to 2,500 a second. That is close to its disk's limit.
I did not separate the ageing from the other changes between those builds, and no run at this size has followed for a whole shift.

A primary had the same fault. With a limit of 50,000 it served in 5.4 s, after 46,000 reads, so its limit is 30,000.

## A disk that is nearly full

[Overwrites of noise filled a disk](cleaning.md#pace) of 1.12 copies for good. I had put that down to the room that a cleaner needs. Printing the header's count showed the
tree itself growing, by up to 9%, since a leaf with a patch takes more than a leaf. That was all the slack there was, and no segment was left sparse enough to empty.

Checkpoints now write no patches while room and waste together are under 8% of the tree and 12 segments (91a01bb). On a simulated disk, with 189 MB of noise:

| Disk, in copies | Before | After | Pages moved for each overwrite, after |
|---|---|---|---:|
| 1.16 | Does not fill. 4.1 pages moved for each overwrite. | Does not fill | 3.6 |
| 1.13 | Full after 55,000 overwrites | Not full after 300,000 | 8.8 |
| 1.10 | Full after 42,000 | Not full after 200,000 | 11.6 |

The fixed part matters for a small database. With 63 MB and 4 to 12 MB to spare the disk filled either way, mostly sooner without patches, and in two of four such runs even a delete was then refused.
So the 16 MB in [format.md](../docs/internals/format.md#reusing-space) are needed.

## The other suspects

| Suspect | Found |
|---|---|
| The header lists every segment | 0.18 MB at 60 GB, so 0.7 of the 9 MB/s. A checkpoint drops pages in thousands of segments, so a log of the changed entries would still be a large part of that. Not built. |
| Finishing a body is not resumable | The whole snapshot of 60 GB was applied 3.1 s after its last byte, on a fast disk. On the slow one a shift's delta took 1.2 s more, and 18 s at 120 GB, both with what was still queued. A crash costs only that again. Not built. |
| A lag of 6.7 s just after seeding | Not run again. After a return the lag's p99 was 0.40 s. |
| `verify` | 350 MB of pages a second on two cores and the slow disk, in 20 MB. I had feared a read for each patched leaf, but it took 264,000 for 13 million pages. |
| A backup | 8 MB/s of its file, which is 10 minutes at 60 GB, because one thread read, unpacked and encoded. It now shares the reading as a body does (f2db25f). The final run, on a primary, which has more workers, wrote 17 MB/s. |
| Seeding and loading | Seeding took 332 s at 60 GB, on 8 cores. The load ran at 68 MB/s at 60 GB and 51 at 120 GB on a busy machine, with caches of 8 and 14 GB. It slows as it goes, from about 100. |

## At 120 GB again, with bodies in a file and blind steps

One run of `bench returns --size-mb 120000 --seed 9301` on 8b08ce7c, with the field case's caps and a `lossy-ship` link that carried packets. It had eight cores
of a busy machine. The primary's disk image lay in memory, and the follower was not aged. The run of 0.3.0 had the easier link, a TCP relay. The two were not alternated.

| | 0.3.0 | 8b08ce7c | Target |
|---|---:|---:|---:|
| In step after a shift, s | 431 | 305 | 196, which is 1.15 times the link's 170 |
| The primary's commit p99 meanwhile, ms | 1,100 | 18 to 35 | 16, twice its calm 8 |
| In step after a kill, s | 190 | 13.7, and it served after 6 | 10 |
| The follower's cores in step | 1.4 | 0.44 to 0.78 | 0.6 |

| Where the 305 s went | s |
|---|---:|
| The body of 1,032 MB arrived. BBR never left its start-up phase, and 13% was sent again. | 197 |
| The follower applied the rest of it, with the link idle | 30 |
| A blind tail of 330 MB, which grew by 9 Mbit/s meanwhile | 77 |

I had expected the blind tail to be nearly free, as the design's model has it. It moves the limit from the follower's disk to the link, but at this size it is a third of the body's bytes.
It also has a price for readers: while the follower was blind and its cache cold, their p99 was about 190 ms.

In a second return the follower was killed halfway. It went on from 538 MB, and nothing was sent twice. Its directory peaked at about 34.5 GB over a base of 29.
The machine was lost before that return and the run's final check of answers had been read, so this run shows times, and is no evidence of right answers.

200 GB was not run. Each node takes about 51 GB there, and loading and a shift two hours, on a machine with 80 GB of free disk that had other work too.
