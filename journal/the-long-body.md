# The long body, at both ends

**The changes below are not in the product.** They were built, but their one run was slower and ruled out no regression. The profile stands.

## The problem

A follower with two cores used 1.35 of them on a body, and fell behind its link. At 120 GB the primary's commits waited 1.1 s at p99 meanwhile.

One profile of `bench field --size-mb 2000 --age 0.25 --follow 0.1` at 0c9de062, over the first 6 s of a return of 7.0. The disks were in memory, and both
nodes and the driver shared four cores of a busy machine. The follower used about one.

| Of the follower's samples | % |
|---|---:|
| zstd | 32 |
| The kernel | 17 |
| Unpacking chunks | 10 |
| The record cache, without its copying and locks | 7 |
| libcrypto: mostly held leaves, hashed one by one | 6 |
| Decoding instructions, in several passes | 3 |
| Hashing new pages, side by side | 1 |
| Building re-bounded leaves cell by cell | about 2 |

**A wrong guess:** re-bounded leaves are half of a shift's, so I meant to give them a quick path. The last row says that it would gain almost nothing, and it was not built.

## What changed

**No change here was timed by itself.** They follow from that profile and from the code.

| Change | Why |
|---|---|
| The next chunk's held pages are read while this one is built | Each of a chunk's eight branch lists began by waiting twice for the disk. A disk in memory hides most of that. |
| Held leaves are checked by their checksums, and hashed only after a chunk has failed | The signed root covers what is kept of them. At most the 6% above. |
| A re-bounded leaf's base expires from the record cache | Only amended leaves' bases did. The others stayed as if they were hot. |
| Progress is saved a quarter as often while chunks wait | The applier idles through the syncs of a save. |
| An encoder's reads are patient | It asked for up to 2,560 leaves at once, which is 0.85 s of a disk of 3,000 operations a second. |
| Only 16 patient reads are under way | The pace is learnt from waits, and nothing bounded the first of them. |

## The primary's waits were not reproduced cleanly

`bench field --size-mb 2000 --shifts 0.5 --follow 0.01 --memory-percent 2 --primary-disk-iops 3000` took the old build's commit p99 from 51 ms to 839.
But the primary read only some 12 MB/s then, and the four cores were all busy, so that was more likely a lack of cores. It needs a run with eight.

The new build's one run was worse: in step after 14.3 s against 5.2, and a commit p99 of 6.6 s. It shared those cores with five test programs, and its p99 was
775 ms before the return, so the two cannot be compared. It does not rule out a loss. Its roots matched, and none of 66,888 answers was wrong.

## Left

- Timing each change, on a real disk, and on `dispatch`, `counters` and `uniform`.
- The encoder's processor time, its 2 GB of reads at 12 GB, and the patches that it leaves in the record cache.
- The follower was nearly idle for the first second of each return.
- zstd is the largest cost. A patch for a re-bounded leaf would avoid it, but would have to build on two records.
