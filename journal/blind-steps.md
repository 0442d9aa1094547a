# Steps that read no leaf: pending leaves

## The problem

A step amends each changed leaf, so it must read it. After a crash the cache is empty, the load changes some 12,600 different leaves a second, and a cheap disk
does 3,000 reads. In step, a changed leaf pinned 4 KiB until it was saved, so a follower with 4% of its data in memory checkpointed about every second,
and that was 47% of its processor time.

This entry is the store's side. [A cold follower](a-cold-follower.md) has the link, the log, the warm-up and the times after a crash.

## What an earlier try ruled out

Those runs were of `bench field --size-mb 4000 --disk-mb-s 42`, on four cores of a busy machine, one run each.

| | MB read when the warm-up has passed the parents, the patches, and all | Serves, in step, s |
|---|---:|---:|
| As it was | 236, 605, 897 | 4.1, 34.7, in another run |
| No 32 kB around each miss | 127, 244, 504 | 2.5, 38.0 |
| Changes wait for the warm-up | 161, 240, 534 | 3.7, 36.7 |
| Both | 101, 195, 471 | Not timed |
| No 32 kB, and the warm-up before the replay | 27, 113, 376 | Not timed |

No warm-up reaches 10 s: alone on the disk it takes 9 at a third of the size. Prefetching the record rings' lines gained nothing either (23 to 26% of the time in
the rings and copying, with or without).

Of a step's leaves, 64% kept the range of a stored leaf, 30% that of an unsaved one, and 5% came from a split or pooling. Those last draw on several old leaves, and are 800 a second.

## What is pending

| Option | Link, bytes a leaf | Verdict |
|---|---:|---|
| The step's own instructions, and a hash. This was the plan, and the prototype. | 45 | Not built. The store would need cells and field patches, which are a layer above it, and a new kind of record. Instructions cannot be joined without the leaf, so chains grow, and need a limit, a sweep and inherited counts. A split leaf needs several parents, or reads: 800 a second at two or three each is most of the disk, before any catching up. |
| The changed leaves whole | 430 | Reckoned only. The link would carry barely more than the load changes. |
| **A byte patch on one old leaf, and a hash, beside the unchanged chunk** (36bb8184) | 84, then 71 | Chosen. |

The third won on one observation: **byte patches join without their base**, and the function for that was already there, for staging. So:

- A pending leaf is always one patch on one stored place. There is no limit of changes, and no sweep.
- A checkpoint joins it to the stored patch, and writes today's record. The format of the data file did not change at all.
- A split leaf is a patch on the leaf that gave it most, with the rest as new bytes. That is 7 packed bytes for each leaf of a step, and no read.
- The chunk is unchanged, so each leaf's patch is optional. Large values and the bare pages of 0.1.0 take the ordinary way.
- "Hash at once, store later" is the same thing with a patch that the follower makes itself. It replaced `PageOrigin`, the patch that a step kept beside a whole leaf, so there are as many
  ways to apply a change as before. And since those patches are logged, the replay of a longer log is blind too.

It costs bytes on the link, and the primary 4.4 µs a leaf to find the patch and 2.4 to pack it: about 0.1 cores.

**Inherited counts were not built.** The plan had them so that a checkpoint would not read the stored patch. But it needs that patch anyway to keep chains at two records, no pointer has a spare bit for a
chain's length, and patches lie in segments of their own, in key order. So a cold follower's checkpoint does read, behind its steps and readers.

### In memory

A pending leaf is a `Page` in a frame of 128 bytes or more, with no cells and its hash set. Hashing, freeing, settling and the checkpoint's walk did not change. Its pointer is marked childless, so
nothing loads it to look for children. Only `PageFile::load`, the saver and a relay's spill know more.

Three things needed care:

| Case | Rule |
|---|---|
| A leaf changes while a checkpoint is saving it. That checkpoint may write it whole, and free its base. | The successor builds on the leaf in memory, and on its new place once the header is durable. |
| With one checkpoint after another, each such leaf would hold the one before, for ever. | The end of a checkpoint hands that hold to the snapshots. |
| A reader is building a leaf from the old base as the checkpoint ends. | Its segments wait for every snapshot so far, not only for those from before the checkpoint. |

## The bytes

Steps of 1,800 commits of `freight` at 500 MB, in bytes a leaf. The chunk itself is 13.4, the hash 32, and a raw entry 133. At 3,000 MB the first row's 70.6 was 60.

| The patches | Numbers | New bytes | With the hash |
|---|---:|---:|---:|
| Two columns, zstd 1 (36bb8184) | 14.4 | 24.0 | 70.6 |
| A column for each kind of number | 12.9 | 24.0 | 68.9 |
| zstd 3; zstd 6 | 14.0 | 23.7; 23.3 | |
| The chunk's records as zstd's prefix, at 1, 3 and 6 | | 23.6, 21.9, 20.6 | |
| **Matches in the leaf's own records, by their distance from the last** | 12.9 | 12.4 | **57.2** |
| That, with a column for each kind of number | 14.0 | 12.4 | 58.4 |

I expected the prefix to remove the new bytes. But most pieces are three or four digits, and zstd's offset costs as much. Of the 12.4 that are left, 7 are siblings' cells.
Deriving the patch from the instructions and a few offsets might reach 44. It would tie the packing to the layout of cells and fields, and was not built.

## Processor time in step

A program applied 700 recorded steps to a store of 2,000 MB on one thread, with a simulated clock, and timed the last 500. The file was in the system's cache, and there is no link, log or reader.
The machine was busy, and one build varied by a fifth from run to run, so trust the counts. The cache is 120 MiB unless said.

| | Applying, cores | Upkeep | Pages a second: unpacked, written | MB/s of records | A checkpoint each, s |
|---|---:|---:|---:|---:|---:|
| Whole leaves, without `PageOrigin` | 0.163 | 0.235 | 7,954, 12,179 | 4.7 | 0.7 |
| Pending | 0.247 | 0.061 | 9,260, 3,249 | 1.7 | 15 |
| And a join in linear time | 0.222 | 0.061 | the same | | |
| That, with a leaf whole from an eighth of a page of patch, not a half | 0.202 | 0.060 | 8,776, 4,023 | 1.9 | 10 |
| Or with only often-changed leaves left in the page cache: 16 versions for each of its pages | 0.204 | 0.054 | 8,373, 3,249 | 1.7 | 15 |
| The same with 4 | 0.220 | 0.057 | 10,020, 3,249 | 1.7 | 15 |
| A quarter, and 16 (36bb8184) | | | 8,297, 3,801 | 1.9 | 12 |
| **And a split's patch from the leaves at hand** (15da92eb) | | | 7,817, 3,801 | 1.9 | 12 |
| 200 MiB: whole leaves | 0.138 | 0.153 | 2,888, 7,210 | 3.1 | 3.2 |
| 200 MiB: pending, as in the second row | 0.215 | 0.051 | 3,537, 2,660 | 1.4 | 20 |

So storing later saves about a third where memory is short, and little where it is not. Hence a store makes patches only once it has a cache of records. The log grows by 1.8 MB/s before packing.

### On the real programs

`bench field` with no absence, one run each. The four at 12,000 MB ran side by side on a quiet machine, eight cores each, and were measured from 70 to 140 s after a short ageing.
The two at 3,000 MB ran in turn on a busy one.

| | Follower's cores | MB/s written | Reads/s | Read p99, ms | Lag p99, s | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|
| 12,000 MB, before (e55d0e28) | 0.68 | 6.1 | 1,257 | 6.9 | 0.55 | 1.78 |
| **Pending** (about 15da92eb) | 0.61 | 4.2 | 2,066 | 23 | 0.63 | 1.88 |
| With 60% of the cache for records, not 70 | 0.54 | 3.5 | 2,493 | 69 | 1.7 | 1.89 |
| With patches replaced up to 320 B, and leaves whole from half a page | 0.58 | 4.0 | 2,407 | 72 | 2.0 | 1.89 |
| 3,000 MB, before | 0.86 | 7.1 | 1,195 | 16 | 1.6 | 1.42 |
| **Pending, with their memory kept from the page cache** (b064b243) | 0.64 | 4.6 | 1,162 | 19 | 3.3 | 1.44 |

**The aim was half, and the gain is a tenth to a quarter.** The 1.2 cores of the first profile were a slower machine's: the same code takes 0.68 on this one. The last two variants look cheaper, but their lag says that
they were probably blind part of the time. The last row's lag came with commits that waited a second on the primary.

**The reads at 12,000 MB are not explained.** With a modelled system cache, pending leaves read the same or less (1,580 against 1,513 a second with 80 MiB, 1,550 against 1,825 with 130). Two guesses remain.
One is memory: small frames stay in their pool between checkpoints, and the process was 15 MB larger with a cache of 130, which comes out of the system's cache. That is now reserved. An earlier run at 3,000 MB without it
had 1,617 reads, but was longer and aged more. The other is that a follower which was blind through the ageing began with an emptier cache. It was not run again at 12,000 MB.

What is left has no hot spot. In percent of the 0.61:

| | Hashing | zstd | Building | Copying | Rings | Finding and joining patches | Page cache | Kernel | Other |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Applying | 14 | 10 | 9 | 5 | 4 | 5 | 4 | 3 | 8 |
| Upkeep | 1 | 8 | | 2 | 4 | 1 | 1 | 4 | 4 |
| Readers, link, read-ahead | | | | | | | | 9 | 4 |

**The limit is the hash.** To hash a leaf one must unpack it, and most changed leaves do not fit in memory unpacked. A blind step avoids both, and took 12 ms where an ordinary one took 45, but has five times the bytes.
So the follower goes blind only while it is cold. The prototype's 0.57 for this kind of step had no disk, log or readers, and was a fair warning.

## What failed

- I kept the flat form in a thread's buffer while the codec took its lock. The simulator's tasks share one thread, so a checkpoint wrote another leaf's bytes. [Stored pages](stored-pages.md#what-failed) records the same mistake.
- The simulator switches tasks at every lock but the page pool's, and did not know the two new sizes of frame. So two tasks shared a thread's frames in mid-call, and three seeds in 2,000 found damage or aborted,
  each only after other seeds in the same process.
- A pending leaf whose stored patch could not be read at a checkpoint was first saved as lost. A disk that fails for a moment would so have cost a cut-off follower thousands of leaves. Its patch now goes on top of the unread
  one, and keeps that one's count. Only a second leaf that was split from the same one is still saved as damaged, until a repair.
- Making all of such a checkpoint's reads patient left it slow just when steps waited for its memory.

## Not built

A checkpoint that reads nothing. One bit in a pointer could mark a patch that was put on top of another unread. Only such a patch would have to be read to replace it, and it is recent, so a chain would have three
records at most. That changes the format, and reading the old patches in the order of the file came first. It later became [stacks](scattered-changes.md#stacks), for which one bit was too few.
