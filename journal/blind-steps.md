# Steps that read no leaf, and a cold follower

**Neither new kind of step is built.** This entry has what was measured on the way, what that rules out, and what is left.

## The problem

A step amends each changed leaf, so it must read it. After a crash the cache is empty, the load changes some 12,600 different leaves a second, and a cheap disk
does 3,000 reads. A *blind* step would carry each new leaf's hash, and leave its instructions pending until the leaf is read or swept. The other kind hashes at once, as today, and stores later.

All runs are of `bench field --size-mb 4000 --disk-mb-s 42`, aged by 0.2 or 0.3 of a shift, on four cores of a busy machine. That is a third of the field case's data and
of its disk's bytes, with all of its operations. The follower was killed under load, and its file dropped from the system's cache. Each figure is one run.

## Pending instructions as one more kind of patch

That was the hope: a patch is already checked against its parent's hash when it is read. I counted the leaves that 100 records of a follower's log made:

| Leaves | Count | Share |
|---|---:|---:|
| Keep the range of a stored leaf | 117,005 | 64% |
| Keep the range of an unsaved one | 55,191 | 30% |
| Are built cell by cell, as after a split or pooling | 9,257 | 5% |

A patch names one earlier record, and a leaf of the last row may draw on several. At 15,800 leaves a second that row is 800, each a read or two when cold: up to half of the disk. So links with one parent
can do, if such leaves are built at once. Reading the code shows what else they need:

| Part | What it assumes today |
|---|---|
| `Ref`, `PageFile::load` | What is unsaved is a whole page, and readers borrow it. A pending leaf has no place until a checkpoint, so it needs a third state in memory. |
| `DroppedRecords`, `PageSink` | Dropping or adding a page counts its whole chain, and tracing a patch that is not cached **is a read**. A link must inherit its predecessor's count, or a blind step still reads once for each patched leaf. Three quarters of the hot leaves were patched. |
| `Sweep` | It visits only what lies in the cleaner's victims, and rests while the follower is behind, which is when links grow. A reader takes at most 32 records. |
| `RecordFile::expand` | Links are byte patches. Instructions need cells and field patches, which belong to `transfer`, a layer above the store. |
| The signed header | The root proves the pages. With given hashes it no longer proves the instructions, so a relay could make a follower show a version that it cannot serve. The primary must sign each step's bytes and base, which leaves out steps that a relay encodes. |

## Where a cold follower's reads go

I guessed that the warm-up and the changes spoil each other's reads, and that an order between them would be a cheap cure. These were throwaway switches.

| | MB read when the warm-up has passed the parents, the patches, and all | Serves, in step, s |
|---|---:|---:|
| As it is | 236, 605, 897 | 4.1, 34.7, in another run |
| No 32 kB around each miss | 127, 244, 504 | 2.5, 38.0 |
| Changes wait for the warm-up | 161, 240, 534 | 3.7, 36.7 |
| Both | 101, 195, 471 | Not timed |
| No 32 kB, and the warm-up before the replay | 27, 113, 376 | Not timed |

**The guess was wrong.** The warm-up ends after far fewer bytes, but the two timed switches took 83,500 and 73,600 reads to get in step, against 50,700, and all three read 1,040 to 1,090 MB. None was kept.

**No warm-up of this kind can reach 10 s.** Alone on the disk it reads 376 MB for 88,000 leaves, which is 9 s before the first step is replayed, and it grows with the data. So the target needs steps that do not read.

## Processor time in step

The follower took 0.73 cores: 41% in the applying thread, and 47% in the upkeep and spare threads, which checkpoint and clean. No function has over 7%. So storing later is where most can be gained,
and the record rings are next, with about a sixth.

I took the rings' time for waits on memory, one line after another. So I prefetched each record that is found, and 2 kB ahead of a ring's tail. **That gained nothing,** and was not kept. Three samples of 4 s for each:

| In turn | Cores | The rings and all copying, % |
|---|---:|---:|
| As it is | 0.68 to 0.86 | 23.3 to 25.6 |
| With prefetching | 0.78 to 1.03 | 23.3 to 24.9 |
| As it is | 0.74 to 0.94 | 24.3 to 26.9 |

## What is left

1. Let a link inherit its predecessor's count. That spares today's checkpoints a walk of each chain too.
2. Pending leaves in memory, hashed at once. That is the second kind of step, and needs no change on the link.
3. Signed steps with hashes, for a follower that is cold or behind, and then the comparison of the two.

One more way was only reckoned. A source could send a cold follower its changed leaves whole, in today's format and fully checked. At about 430 packed bytes a leaf, 6 MB/s carry 14,000 a second, where the disk
gives 3,000. That is barely more than the load changes, and each such follower needs an encoder of its own. It also needs the first step above.
