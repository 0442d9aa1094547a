# What a staged body costs the processor

## The problem

On a one-core ship the standard delta took [7.8 s of the core for 3.3 s of link](the-convoy.md#what-the-first-run-showed). The aim was
to halve that. Cheaper staging took off a quarter. The rest came from [not staging at all](#a-delta-in-memory) while the delta fits the cache.

## Method

A throwaway program opened a copy of one aged store (`freight`, 2,000 MB) and staged one recorded shift in it on one thread: 17.4 MB, 89,131
pages. The machine was shared, and one build's processor time varied by half from minute to minute. So the builds that are compared
**ran at the same moment on the same core**, and only ratios within such a run mean anything. *Warm* has a full cache with the
hot leaves in it, as a ship has whose link was cut. *Cold* is a process that has just started. The files were in memory.

## The premise was wrong

The last entry said that a delta changes a few bytes in most of its pages, so that patches would remove most of the compressing. I counted:

| Leaves | Count | Keep a held leaf's range | Under an eighth is new |
|---|---:|---:|---:|
| Booking index | 17,000 | 81% | 99% |
| Telemetry | 5,500 | 100% | 0% |
| Events | 37,400 | 5% | 7% |
| Shipments | 27,900 | 64% | 3% |

By arithmetic, even an index leaf has about eleven changes. Three quarters of the leaves end up whole, even with the widest limits below.

## Each option alone

Eight variants of 308e5c3 at once, cold, three times. The figure is the total against the build's own settings, at which a patch could be a third of its whole record.
Switches made the variants, and were not committed.

| Variant | Processor time | MB written | Verdict |
|---|---:|---:|---|
| As built (1894b5e) | 1 | 84 | |
| No patches | +2% | 91 | |
| Patches of up to 60% | −3 to −5% | 80 | |
| **Those, also tried on leaves that are half new** | −3 to −7% | 74 | Kept while the data fits in memory (fcdcbf1) |
| Each leaf hashed by itself | +3 to +5% | 84 | **Side by side** was kept |
| zstd's own tables | +4 to +6% | 83 | **A small copied table** was kept (f017963) |
| zstd -3 (fast) | −6 to −8% | 127 | Not worth half as much again on disk and in the cache |
| No compression at all | −24 to −26% | 292 | The floor. A cheap disk would need 2.3 s for it. |

So no codec halves the total. What remained beside it was flat: unpacking 12%, loading the base 20% when cold, training 6%, and nothing else over 4%.

**Beyond memory the limit stays at a third.** A large patch there either takes room beside its base in the cache or costs a second read, and
reads decide whether such a follower stays in step. That is reasoned, not measured.

**A patch is joined with the held page's own,** so no chain grows and the base is never unpacked a second time. The earlier worry about resuming
came to nothing: the base cannot change while a tree is staged, so the note counts only the staged records, and the finish counts their bases.
Searching for a patch takes 6 to 11 µs against 16 to 32 for compressing. Making it from the known cells would save about 4% more, and was not built.

## The codec

A sixteenth of the delta's leaves, with a dictionary of 8 kB for each table. The least of nine interleaved rounds.

| | Bytes | Pack, unpack, µs |
|---|---:|---:|
| zstd 1, as it was | 950 | 12.5, 4.3 |
| A table of 2^12, matches from 6 bytes | 924 | 11.4, 3.9 |
| **A table of 2^10 that is copied for each page, matches from 6** | **948** | **9.9, 3.6** |
| The same with 2^11 | 920 | 10.9, 3.6 |
| zstd -1 (fast) | 1,270 | 10.0, 3.1 |
| zstd -3 (fast) | 1,400 | 7.7, 2.7 |
| lz4 with the dictionary, acceleration 1 and 4 | 1,526 and 1,594 | 10.6 and 7.5; 1.9 and 1.6 |

I expected lz4 to be three times as quick. Its row includes copying 16 kB of state for each page, since Debian's library does not export the call that
avoids it. I first gave the small table to pages without a dictionary too, which made `dispatch` 3% slower (67f79ac). Copying is an experimental parameter of zstd's, so it is
set only if the library is the one that was compiled against.

## Unpacking

The format stayed, since 0.1.0 must read it. Multiplying by an inverse in place of one division of two, a decoder that stays in registers,
eight digits at a time, short copies without a call, and records written in place took off 22 to 42% together (678e033, 47ea6ab). The last
step was 11% by itself, and the others were not timed apart. What is left is mostly the range coder's other division.

## Fresh leaves

After a body the page cache had none of the new leaves, so the next steps read, unpacked and hashed each again. Keeping those that changed last costs the body
0.04 to 0.10 s, and saves the next ten seconds of commits 0.40 to 0.48 s of 1.1 to 1.4. Where the cache is not yet full, the body also pays the page faults that
the steps would have. Evicting each replaced leaf at once changed nothing.

## In all

The parent of f017963 against 67f79ac, three pairs each. The later build has other work's commits too.

| Body | Before, s | After, s | Change |
|---|---|---|---:|
| A shift, warm | 3.20, 3.95, 3.47 | 2.28, 2.87, 2.65 | −24 to −29% |
| The next ten seconds of commits | 1.18, 1.13, 1.08 | 0.73, 0.94, 0.74 | −17 to −39% |
| A shift, cold | 3.28, 4.70, 3.84 | 2.58, 3.76, 3.18 | −17 to −21% |
| A snapshot | 15.9, 15.5, 14.2 | 11.8, 12.3, 11.0 | −20 to −26% |
| `uniform`, 400 MB, warm | 6.48, 7.43, 6.60 | 2.11, 2.51, 2.05 | −66 to −69% |
| `dispatch`, 400 MB, warm, in a cache that is not full | 1.53, 1.31, 1.44 | 1.52, 1.44, 1.59 | **0 to +11%** |

`uniform` writes 94 MB for 436, and then needs 531 MB for 438 until its patches are folded in. `dispatch` rewrites its leaves too thoroughly for patches, and pays for caching them.

## Finishing

At 0.1.0 the walk that ends a body took 45 s at 12 GB on the slow disk. Its pages above the leaves now stay cached from the rebuild, and it reads
patches in windows. At 6,000 MB, on 2 cores and a disk of 3,000 operations a second, one run each at 1387ff7:

| | Seconds | Reads |
|---|---:|---:|
| The body, cold | 10.5 | 16,600 |
| Its finish | 0.43 | 1,300 |
| The finish after a restart just before it, with every cache empty | 1.2 | 3,000 |

It is still not resumable. A crash in it loses that walk and the last 8 MiB of chunks. Saving its progress was not built: by the restart the primary has moved
on, the next body gives another root, and the saved part would seldom apply.

## Reading the base

That body first took 25,000 to 33,000 reads. I modelled other ways on a trace of its records, with 30 MB of system cache:

| Way | Reads | MB |
|---|---:|---:|
| Sort and join the reads of one chunk, over gaps of 40 kB | 38,700 | 419 |
| Of 4 chunks, and of 16 | 16,500 and 7,000 | 435 and 455 |
| Read 48 kB at each miss | 13,300 | 562 |
| 128 kB, which leaves the cache before it is used | 19,200 | 2,017 |

The first two rows assume that nothing read is dropped. A chunk takes only a record or two from each segment, so joining within one loses. The windows that were there should have done as well as the third row. But three
quarters of the bases lie behind a patch, and their window was only a hint, which the record's own read overtook. c0719ae reads the two together.

## A delta in memory

After all of the above, the slowest of 30 one-core ships still took 13.7 s. The table of codecs made me think that a quarter was all that was left to gain. It counts only
the compressing. A staged delta also makes patches, writes 80 MB through the system's cache, syncs it and walks the tree, and leaves the next steps to
read their leaves back. None of that need come before the version is shown.

| Option | Verdict |
|---|---|
| Raise the limits of a logged step, so that the whole delta is applied after its last chunk | Not built. The core would idle through 3 s of link, and the unpacked chunks are 173 MB. |
| **Build each chunk in memory as it arrives, and log the packed chunks at the end** (1328dbe) | Kept, on one core. With more, the compressing runs beside the rebuild and the link is the limit. |
| The same with no file, and a timer after which the pages are staged | Not built. A crash would lose up to that much of a contact, and a slow link would always be rebuilt twice. |

The chunks go to a file as they come, and every event but a lost link ends in staging them from it. So a bad chunk, damage, a full disk and a newer target have
no second implementation.

The same four one-core ships, fed by the primary, a shift away at 2,000 MB, one run each. The first two runs had a profiler on.

| | Commit | Each ship in step, s | The slowest: after the last byte, and then steps |
|---|---|---:|---:|
| Staged, cache of 512 MB | 5432936 | 6.7, 8.6, 11.4, 11.4 | 4.1, 2.8 s |
| In memory, cache of 1,300 MB | 1328dbe, before it was rebased | 6.2, 6.7, 9.2, 9.7 | 2.2, 2.8 s |
| **And the memory touched while offline, and no patches made** | a19057e | 4.7, 5.4, 6.0, 6.1 | 1.5, 0.4 s |

The second row disappointed. Its profile had 1.45 s in the kernel's clearing of fresh pages, since the host backs a virtual machine's memory only at the first touch, and 0.4 s in the
search for patches. A cache that is full has its memory already, but these ships had followed for only a minute. The last row also has
[longer steps](cheap-steps.md), which came at the same time and make the steps about a third cheaper. Staging with the larger cache was not run.

It costs a restart up to the delta's rebuilding, until the checkpoint has ended. A shift fits only up to about 3,500 MB with the default cache of a machine of 4 GiB. Larger
ones are staged as before. The unpacking, 0.75 s here, was left alone.

## Left

- On a lone one-core ship in a virtual machine, about a tenth of the time went to waking the network thread for every packet. `SO_RCVLOWAT` for the rest of each
  TLS record might save most of that, and was not built.
- A staged body still hashes each base leaf that it reads from a record, which is 5% when cold.
- The first pages of each table after a restart train a dictionary again, about 5%. Trusting the stored ones would leave a new table without one.
- A delta that outgrows the memory is rebuilt twice up to that point, which costs a one-core ship up to about 3 s. Copying its pages to the file instead, or
  an estimate of its size from the source, would save that. The source's sample of 256 paths is off by about an eighth, so I built neither.
