# At 200 GB

## The problem

Nothing had run at the user's size. The largest run, [at 120 GB](at-size.md), ended before its answers were checked, and no delta had changed 40 GB.

## Method

One database of `freight` at 200,000 MB, seed 9501: 183 GB of keys and values, 194 GB of pages, and a file of 48.7 GB, of which 41.5 were in use.
**Each figure is one trial, and no two builds were alternated.** The run had eight of a machine's 32 cores. The others were busy, at a load average of 30 to 115, and shared the follower's disk.

| | Primary | Follower |
|---|---|---|
| Cores | Six, shared with the driver and the link | Two |
| Cache, and cap on all memory, MiB | 16,000, 16,256 | 8,000, 8,128 |
| Disk: ext4 on a loop device | 60 GB in memory, with the witness in memory beside it | 61 GB, at 3,000 operations and 125 MB a second |

Those are the field case's caps, but **the disks are much smaller than [sizing.md](../docs/sizing.md) asks for,** since the machine had no more. The link was `lossy-ship`, with packets, and carries 5.98 MB a second.
A driver (014a95e4) stepped the benchmark's own load, readers, link and ledger. Three short cuts made the run fit in two hours:

| Step | Short cut | What it changes |
|---|---|---|
| Loading, 32 minutes | After 37%, a build with 16 times the log between checkpoints, and `--seal-interval 1s` | Until then it ran at 78 MB/s and falling, and afterwards at 108. The two changes were not timed apart. |
| Seeding, 1 minute | The follower began as a copy of the primary's files. | No snapshot of this size was sent. |
| A shift's 324 million commits, 6 minutes | Most were **folded**: the primary got their net effect, in key order. The last few million were ordinary commits. | The keys and values are the same, but the leaves split differently, and the primary's file is less scattered. At 2 GB the delta was 15.7 MB against 17.4, so **it flatters by a tenth.** |

Ordinary commits ran at about 80,000 a second, which is 68 minutes for a shift. The ledger took the unfolded trace, so its checks cover the folding too.

## In step

At ee2f5931, and 15,000 commits a second:

| | Minutes 3 and 4 after a start | 142 s, soon after the first return |
|---|---:|---:|
| The follower's cores | 1.19 | 1.33 |
| Its reads a second, and MB written | 1,030, 10.9 | 1,820, 11.2 |
| Its link, Mbit/s | 10.8 | 1.8 |
| Lag p99, s | 0.69 | 0.59 |
| Read p99, ms | 8.6 | 9.0 |
| The primary's cores | 2.37 | 2.38 |
| Its reads a second, and MB written | 2,050, 27.5 | 1,990, 28.7 |
| Commit p99, ms | 17 | 12 |

**The target of 0.6 cores is missed by twice.** Neither stretch was at rest: in the first the follower was warming its cache, and in the second its cleaner was shrinking the file.
Warming 8 GB took over four minutes, and a follower takes [blind steps](blind-steps.md) for all of that time.

## A shift's return

| | ee2f5931 |
|---|---:|
| The delta, MB | 1,450 |
| The link needs, s | 242 |
| It arrived in | 264 |
| It was applied after a further | 114 |
| The commits made meanwhile took | 160 |
| **In step after** | **538** |
| Times the link; the target is 1.15 | 2.2 |
| MB in all | 1,694 |
| Commit p99 before, ms | 7.0 |
| Meanwhile | 19,200 |
| Read p99 meanwhile, and the longest, ms | 9.7, 179 |
| The follower's directory before, and at most, GB | 49.6, 57.3 |

I had expected the link to set the time, as it does at 40 GB. The encoder did fill it after the first 40 s. But **staging fell behind,** with 1.3 to 1.8 of two cores in use, and the disk mostly under a quarter of its limits. I took no profile.
The 160 s were a second delta of 67 MB for 68 s, some 30 s with the link idle and the disk at its limit of reads, and then blind steps.

### Commits stopped on a tight disk

All commits stopped for up to 22 s, three times during that return, and once for 26 s before it. The primary still had 5 to 8 GB free.
But that was less than the waste in its file, which made the cleaner urgent, and an urgent cleaner went before the checkpoint that commits were waiting for.
With commits stopped the store looked idle, so the cleaner's next step was always due. For 10 to 14 s of a stall the checkpoint had even been written, and only had to give its memory back.
A pass over a small tree ends too soon for that to show. I read the cause from each second's counters and the code, and took no stack. 3bc66ca3 is the fix.

## Crashes

At ee2f5931, under full load:

| | Serves after, s | In step after, s |
|---|---:|---:|
| Target | 5 | 10 |
| A kill, and a start at once | 9.3 | 18.7 |
| A power loss, and a start 207 s later | 15 | **Not after 233** |

The late start was an accident of the rig, which could not mount the disk again. So a prompt start after a power loss was not measured. But the accident showed something worse than a shift's return:
**a follower with a cold cache, a few minutes behind, hardly gains.** Its lag stayed between 2 and 6 minutes:

| Seconds | What | Limited by |
|---:|---|---|
| 115 | A delta of 43 MB, for 223 s of commits | The disk's 125 MB a second, for much of it |
| 45 | Steps, which I take to have had no leaf patches, since the link was idle | The disk's 3,000 reads a second |
| 73 | A delta of 24 MB, for at most 158 s of commits | The disk's bytes again |

The primary keeps leaf patches for 20 s, so such a follower cannot go blind until a delta is shorter than that. The load was then stopped, and a minute later it still lacked 22 s of commits.

## A delta that changes 40 GB

At 3bc66ca3's code. While the follower was cut off, 10.2 million events were overwritten, each ten shipments from the last and so nearly always in a leaf of its own. That is 42 GB of pages, and a delta of 0.22 GB.
The follower returned under full load and its readers, three minutes after a start.

| Second | |
|---:|---|
| 115 | It was killed, with 5.3 million pages staged from 91 MB. |
| 118 | It served its old version, with its old root, 1.1 s after its start. |
| 121 | The transfer went on from where it had been, with 126 MB more. |
| 376 | It served the new version. |

Its directory grew by 1.5 GB, since a leaf with one changed value is stored as a patch. Staging took 1.5 to 1.9 cores, and at times the disk's 125 MB a second.

The commits' p99 was 9.9 ms before, 19.9 up to the kill, and 23 in the next 500 s. The reads' p99 was 12 ms up to the kill, and the longest of the whole return took 118.
This also tried the cleaner's fix: the primary's disk came down to 5.6 GB free, and the cleaner moved a million pages, but commits slowed only in its last four seconds, when memory ran out.

### The next delta was as large

**The follower never got in step under load.** The next delta, for those 376 s of commits, came to about 240 MB and as many pages again. After the shift the same span had taken 67 MB.
I infer from `shared_floor` that it carried the whole change once more. A delta reaches back to any listed follower's version if that adds at most 15%, counted in commits.
The list probably still had this follower's own former version, which added 10% of the commits, and those were the large ones. The floor was not logged.

`fleet/delta_repeats_large_commits` shows the same rule at work in small, with a second follower's row: 20.1 MB for 1,000 short values, in 0.3.0 too. The floor now stays where it is if widening would
double the estimated pages, and that delta takes under 0.1 MB. The estimate leaves out large values and pages that are not cached, so those can still widen one. The run at 200 GB was not repeated.

### Both nodes were killed for memory

Four minutes into that delta the kernel killed the primary at its cap, and 14 s later the follower.

| MiB | Cache | Its own memory | The kernel's, for it | Cap |
|---|---:|---:|---:|---:|
| Primary | 16,000 | 16,146 | 107 | 16,256 |
| Follower | 8,000 | 8,034 | 93 | 8,128 |

The primary had grown by 1.8 MiB a second since the delta began. I take that for the steps and patches that it keeps for a follower, which come on top of the cache. In the shift's return it had reached 16,037.
The follower grew by 120 MiB after it lost its source, and I do not know why. The field case's fixed 128 and 256 MiB do not fit this size, where the kernel alone takes 100. The manual now asks for more.

They were started again under caps of 18 and 9 GB, with no load and no limit on the disk. The primary served after 29 s. The follower served its last version at once, went on with what it had staged, and had caught up after four minutes.

## Half a shift, with the fixes

3bc66ca3's code also keeps the steps that arrive behind a body in a file. There was time for 162 million commits, under the larger caps.

| | |
|---|---:|
| The delta, MB | 880 |
| The link needs, s | 147 |
| It was applied after | 320 |
| **In step after** | **411** |
| Times the link | 2.8 |
| MB in all | 1,194 |
| Commit p99 before, ms | 7.9 |
| Meanwhile, and the longest | 30, 1,200 |
| Read p99 meanwhile, and the longest, ms | 10.5, 85 |

**The long stalls are gone, but the return is no better against its link.** With 5 to 7 GB free, the primary twice ended the body because its version held too many old pages, and the follower went on toward a newer one.
The spool reached 2.9 GB, far more than the body, and the link was mostly under half full for the first 140 s. The data had also been through more, so this trial cannot be set against the first.
The cleaner still goes first once the room is under a quarter of the waste, so I expect stalls there. That was not reached.

## Answers

**None of 865,536 checked answers was wrong.** They were read from the follower throughout, and include 11,786 of the overwritten events. The two roots were equal at each check that found the nodes at one version:
before the shift, after it, after the large delta and its kills, and at the end.

## Not run

- A whole shift with the fixes
- A shift of ordinary commits, a follower aged by one, or a second follower
- A snapshot, a backup or `verify`
- Disks of the advised size, and a primary on a real disk
- A delta of 40 GB of new bytes, which the link would carry for two hours
