# Memory that crept up for an hour

In a 61-minute soak with a 32 MB cache, the primary went from 138 to 221 MB and the relays from 74 to 146, while disk and lag
stayed level. The guesses were a leak, the table of commit IDs, thread stacks, and the allocator.

## Finding it

The same soak ran again at 47305ea, with a preloaded library that wrote `mallinfo2` and the number of threads every 5 s. For one
follower:

| After | Anonymous memory, MB | Threads | Small blocks in use, MB | Free in the arenas, MB |
|---:|---:|---:|---:|---:|
| 50 s | 57 | 18 | 3 | 23 |
| 600 s | 104 | 16 | 3 | 84 |
| 1,100 s | 129 | 18 | 6 | 108 |

So nothing leaked, and threads did not grow. glibc gives each thread an arena, up to eight for each core, and returns the free top of
an arena only once it passes `M_TRIM_THRESHOLD`. We had set that to 8 MiB. Pool threads retire and start again, and tasks move
among them, so in time every arena meets one large task and keeps its megabytes.

On the primary, blocks in use also rose by 20 MB and then stopped. That is the million commit IDs, which take 400 s to fill at
2,500 commits/s.

## Options

Five nodes each, on a busy 32-core machine, one run of each. Resident MB, as the median of the seventh 100 s, and the highest sample:

| | Primary | The four others |
|---|---|---|
| 8 MiB, as it was | 219, 230 | 117 to 142, 145 |
| mimalloc 2.0.9 | 135, 205 | 69 to 81, 124 |
| jemalloc 5.3, with its background thread | 129, 158 | 70 to 90, 122 |
| **512 KiB** | 105, 119 | 57 to 63, 77 |

`malloc_trim` every 5 s was stopped after 300 s, at 153 MB on the primary against 156 without it. I had expected that to be the
cure, but it leaves the tops of threads' arenas alone.

The lower threshold held the least and needs no library. Its price is that a thread which frees more than 512 KiB at once must fault
those pages in again.

On an otherwise idle machine, three runs each, a1ead5b against 86d9e32. The medians are 1 to 3% worse, and the ranges overlap.

| | 8 MiB | 512 KiB |
|---|---|---|
| Thousands of commits/s, 256 clients | 200, 184, 197 | 192, 190, 191 |
| Catch-up at 500 MB, s | 1.80, 1.77, 1.70 | 1.81, 1.77, 1.84 |
| Bulk load, MB/s | 203, 225, 207 | 204, 205, 204 |

Values of about a megabyte pay most. With one client on a busy machine, two runs each, they were read at 767 and 709 MB/s against
1,176 and 1,361, and written at 987 and 930 against 1,108 and 1,549. At 100 kB there was no difference.

## Afterwards

The soak again, for 50 minutes and 7.1 million commits, with the lower threshold. These are medians over each 500 s.

| Node | Memory, MB |
|---|---|
| Primary | 87, 109, 112, 112, 113, 114 |
| Relays | 60, 64, 66, 68, 69, 69 and 60, 62, 68, 68, 68, 69 |
| Followers | 60, 61, 62, 64, 64, 64 and 61, 65, 67, 67, 67, 67 |

## The creep that remained

That was not the end. At 5,000 commits/s, four soaks of an hour still rose by 10 to 35 MB on the primary. So the soak ran again with
the preloaded library, which now also counted arenas and the page pool's slabs, and once under jemalloc's heap profiler.

- **Nothing leaks.** At 96bffec, small blocks in use stayed between 40 and 42 MB for 90 minutes. Under the profiler, all live
  memory was 91 to 115 MB at eight points in 41 million commits, and 93 at the last.
- **Free memory in the arenas grows,** from 46 to 85 MB in those 90 minutes. A burst starts pool threads, each takes an arena, and
  arenas never go: 64, then 77, then 97, and 151 at 15,000 commits/s. Each keeps a top of about 170 KB, and pages that are partly in use.
- **The page pool keeps its peak.** One stall of the shared disk took it from 48 to 56 MB for good. That is the sudden step that some soaks
  show. The cache and the budget for old versions bound it.

Medians hide this, since they follow the load. The table gives the primary's lowest resident size in each ten minutes after the
first, one run each, on a shared machine.

| Allocator | Commits/s | Lowest MB | Thousands of commits/s, flat out |
|---|---:|---|---|
| As it was (96bffec) | 5,000 | 121, 122, 123, 125, 126, 127, 131, 133 | a: 254, 248, 251. b: 242, 222, 266 |
| | 15,000 | 133, 138, 138, 145 | |
| `malloc_trim` every 10 s (3c2ad13) | 5,000 | 125, 128, 134, 139, 143, 145, 146, 148; 8 of that is the pool's step | b: 241, 211, 249. c: 174, 258, 251 |
| | 15,000 | 130, 132, 135, 136, 138, 140, 144 | |
| Four arenas, no trim | 5,000 | 113, 116, 123, 121, 122; 8 of that is the pool's | |
| Eight arenas, no trim (04fea2e) | | | a: 203, 233, 238 |
| jemalloc 5.3 with its background thread | 5,000 | Stopped after 14 minutes, at about 135 | c: 237, 237, 272 |
| The same with eight arenas | 5,000 | 121, 121, 125 | c: 250, 247, 274 |
| **Sixteen arenas and the trim (7441c00)** | 5,000 | 109, 109, 109 | c: 255, 240, 247 |

The last column is `commits --threads 8 --size-mb 500` on an idle machine. Runs with the same letter alternated. Rows with no commit,
and the last, were run by setting the allocator's environment variables, the last on 3c2ad13.

Sixteen arenas held the least, and their cost in commits is within the noise, where eight cost 7%. Reads, catch-up and bulk load did not
tell the options apart. jemalloc with eight arenas was as fast or faster, but held more. It also hangs at start-up under
libfaketime, which the clock faults need.

The trim stays, because it is how an idle follower gives back what a snapshot took. A call took 5 ms, and 12 at most, spread over the
arenas' locks. With it the commit p99 at 15,000 commits/s was 1.22, 1.44 and 1.96 ms, against 1.16, 1.35 and 1.27 without.

That last row is only 39 minutes. Its files were in memory, as were jemalloc's and those of the runs at 15,000, so it met no stall of the disk.
With a follower, six alternate runs gave 166,000 to 191,000 commits/s before the sixteen arenas and 168,000 to 194,000 after.

### Wrong guesses

- **The trim would be enough.** It looked level for 35 minutes, and eight arenas had just proved slow, so the whole release check was run
  on it. After an hour its floor had risen as much as before. Sixteen arenas should have been timed beside eight.
- **Sixteen arenas would be enough.** They too looked level for half an hour. See below.
- **Fastbins kept the tops of idle arenas from shrinking.** `malloc_info` showed at most four tops over 700 KB, so `M_MXFAST` was not tried.

A few samples in several thousand also showed the primary 100 to 190 MB higher for under four seconds, with and without the trim. The two
that were traced came as a follower rejoined over a bad link, so the cause is probably encoding a body on eight workers.

## What held the pages

At 385c683 the primary's floor was 109, 111, 116 and 115 MB in the second to fifth ten minutes at 5,000 commits/s, and 121, 124, 126 and 128
at 15,000. A relay's went from 75 to 84. Both soaks were stopped after 55 minutes.

Every trial so far had changed the allocator, and none had asked which blocks kept its pages in use. A script of twenty lines walked the
running primary's heaps, chunk by chunk, beside the kernel's map of resident pages. Of 45 MB of pages that held a live block, 34 were held by
blocks of 512 bytes, which had 22 MB in them. Those were the `std::deque` of commit IDs. Each block lives for minutes and is
allocated among ones that live for milliseconds, so they spread over more and more pages. Followers keep no IDs. What
they and the relays gained came with new slabs of the page pool, 2 MB at each new peak.

| Cause | Option | Verdict |
|---|---|---|
| Commit IDs | A ring of the whole window | Not built: it must be sized in advance. |
| | **Boost's deque, with blocks of 8,192 entries (0881c11)** | Kept. In the same walk, blocks of 512 bytes then held 0.2 MB. |
| Page pool | Return each run of free frames | Not built: it splits huge pages, and the kernel fills them in again. |
| | **Return whole slabs that were idle for 10 s (9078ad4)** | Kept. The free frames are sorted, so that the same slabs are drawn on last and empty in time. |

The sort runs outside the pool's lock, and leaves half a slab for other threads. A thread that uses that up waits for the sort. If it took a new
slab instead, each trim could add one.

| | 385c683 | 9078ad4 |
|---|---|---|
| Thousands of commits/s, seven alternate runs on a quiet machine | 253 to 266, median 262 | 255 to 266, median 261 |
| Three runs on a machine whose host was busy | 159, 246, 204 | 142, 183, 189 |
| Commit p99 at 15,000/s in those runs, ms | 5.1, 1.5, 1.8 | 2.8, 1.8, 2.5 |
| 4 GB cached and then deleted, one run | Nothing returned | 4,201 to 152 MiB in 20 s |
| 80% deleted in scattered ranges, one run | Nothing returned | Nothing returned, and two commits in 65 s waited 25 ms for a sort |

## The pool kept its peaks

In [the soaks of 9078ad4](history-checker.md#an-hours-soak) at 15,000 commits/s, the relays' floors rose by about 7 MB. So the next soak also
split each node's resident memory by mapping every 2 s, and walked its heaps.

| Part of the primary, MB | Minutes 20 to 30 | Last ten minutes |
|---|---:|---:|
| Page pool, median | 54 | 58 |
| Heap pages that hold small blocks | 6 | 8 to 9, from about minute 40 |
| Code and stacks | 15 | 15 |

The first relay's pool went from 52 to 56 in the same way. Each new peak added slabs, and few went back. A slab had to be wholly
free at one trim, but freed frames were reused at once, and any long-lived page or idle thread's frame held one. Small blocks stop growing, and
are probably glibc's cache for each thread.

| Option | Verdict |
|---|---|
| Keep whole slabs, and empty idle threads' hands | Not built: one long-lived page still holds a slab. |
| **Draw on the oldest slab first, and return the free runs of slabs that were idle for a minute (70b8652)** | Kept. It needs no sort of all free frames. |
| Wait two, five or ten minutes; or never go below the cache's size | Not built. Replayed over recorded samples, none steadied the relays' floors. |

| | 9078ad4 | 70b8652 |
|---|---|---|
| Thousands of commits/s, four alternate runs | 237, 257, 212, 254 | 245, 251, 228, 250 |
| The same with a follower | 217, 248, 176, 234 | 231, 241, 195, 236 |
| Thousands of reads/s | 774, 877, 823, 826 | 846, 867, 788, 832 |
| Catch-up at 500 MB, s | 1.67, 1.65, 1.61, 1.65 | 1.50, 1.78, 1.92, 1.71 |
| Taking and giving back a frame, with eight threads contending | 95 ns | 190 ns |
| 4 GB cached, and 80% deleted in scattered ranges | Nothing returned | 4,198 to 991 MiB in 80 s |

A review found that the last figure was false at first. A hole in a huge page lowers the resident size, but the kernel keeps the whole page
until memory is short: all 1,981 in a test of the allocator. `MADV_COLD` on a part splits it at once (1552638). No test sees that, and nor does a
soak. That review also planted 18 bugs, of which the tests missed six. They now miss one, which only repeats a trim.

### Wrong guesses

- **Network threads were the cause.** With four on each follower, a relay's floor still went from 69 to 76 MB. That run was stopped after an hour.
- **The relay's pool had not changed, since it had 28 slabs throughout.** That counted addresses, not memory.
- **The rise was only noise, and a longer run would show it.** The longer run failed too.

## What is still open

Later verdicts are [below](#two-soaks-of-two-hours). Before those, no soak of the new pool was long enough to judge. Six ran for 70 minutes at c6057c8, each on its own machine with eight cores, at 15,000
commits/s (seeds 9850 to 9855), with no breach in 364 million commits. These are means of the six, for each ten minutes after the first twenty.

| Node | Lowest memory, MB | MB an hour, with its standard error | Page pool, median MB |
|---|---|---|---|
| Primary | 111, 110, 111, 113, 111 | +1.3 ± 0.7 | 53, 52, 54, 52, 53 |
| First relay | 71, 70, 71, 73, 74 | **+5.4** ± 3.1 | 51, 51, 52, 51, 52 |
| Second relay | 69, 69, 70, 74, 71 | **+5.5** ± 2.2 | 50, 50, 51, 50, 51 |
| Follower | 61, 61, 60, 61, 61 | +1.1 ± 0.8 | 42 throughout |
| Follower, paced at 300 ms | 41, 40, 42, 41, 40 | -0.3 ± 0.9 | 28 to 30 |

The pool no longer climbs, and three nodes look level. The relays do not yet, though neither their pool nor their least heap shows a trend.
A relay's heap swings between 6 and 45 MB with the steps that it keeps and encodes. It reaches its floor only when it is cut off just before a
trim, so one period's floor varies by about 3.5 MB. With that much noise, a level fleet would fail the test in roughly half of its runs.

## Judging live bytes

The test of the lowest resident size was replaced (558df76). The clients now rest until every node has saved its pages, and the test takes
what the heap and the pool have in use, less the cache and the commit IDs. That is 3 to 5 MB. Its limit is 1.5 MB an hour.

Runs of three nodes, three minutes and about 135,000 commits each stood for two hours, on a busy machine. They ran once before the record cache
became rings, and once after. The figures are MB an hour, against commits.

| Runs | Before | After |
|---|---|---|
| A planted leak of 3 MB an hour, on each node | 2.9 to 4.0: all fail | 3.2 to 3.4: all fail |
| No leak, 29 of the 30 nodes of seeds 1 to 10 | under 1 | -0.13 to 0.74 |
| No leak, the follower of seed 7 | 2.15: **fails** | 2.00: **fails** |

That follower gained 3.5 MB in one step and kept it, at the same point both times. A preloaded library listed every live block over 32 KB
with its stack at each quiet point. It showed one fault in the product and one in the test.

| Block | Cause | Fix |
|---|---|---|
| The log's buffer for a record, of up to 2.4 MB in that run | It kept the size of the largest record, up to 8 MiB. | 49d316c frees one of over 256 KiB that is four times its last record. A run of large records still shares it. |
| Encoded steps on a source | A source keeps them for 20 s, and the clients rested for 16. At 15,000 commits/s, one point was 4 to 7 MB too high. | 88c2259 rests for 22 s. No limit changed. |

| MB an hour, limit 1.5 | With the first fix | With both |
|---|---|---|
| No leak, seeds 1 to 10, 30 nodes | -1.38 to 0.86: all pass | -0.21 to 0.22: all pass |
| A planted leak of 3, seeds 1 and 7, 6 nodes | 2.89 to 3.54: all fail | 2.89 to 3.15: all fail |

The first fix alone passed ten runs of ten, but the primary's noise was nearly the limit. Only the list of blocks showed why.

## Two soaks of two hours

Each had five nodes on a machine of its own with eight cores. 15,000 commits a second were offered, and about 10,000 were made, faults and rests included.

| Commit | Minutes | Commits | Live MB an hour, limit 1.5 | Resident MB beyond the cache, at most; limit 256 | Disk and lag |
|---|---:|---:|---|---:|---|
| c68b2f9, before both fixes | 140 | 81 million | **One relay failed, at 1.9.** Its points ranged from 5 to 17 MB. | 137 at minute 136 | **One follower's disk failed:** 7.5 MB gained, against 4.2. Lag was level. |
| 88c2259, with both | 120 | 72 million | -0.2 to 0.4: all five are level | 138 | Too short to judge |

That disk's medians ranged from 81 to 103 MB, with a slope of 1.3 MB an hour, so it may be the cleaner's swing. It was not traced.
Neither record was checked for wrong reads. **The cleaner, the caches and staging all changed after 88c2259, and have had no soak.**

## The soak before 0.3.0

It ran at cc45801, with 79 million commits, and failed twice. The paced follower's live memory grew 1.9 MB an hour, against a limit
of 1.5. Four nodes' disks grew 7 to 17 MB, against limits of 3 to 14. Only that summary was at hand, not its samples.

So the same soak ran at 805251ca for 51 minutes, 20 million commits and about 160 faults, on four cores that the other experiments below shared.
A script sampled every file and `INFO` each second or so. A preloaded library listed, at each quiet point, every live block over 20 KB
with its stack, and the smaller ones by size. 0.3.0 ran likewise for 16 minutes, with the workload of cc45801. Neither record was checked for wrong reads.

### The paced follower's memory was the shared IDs

Every node kept the content of `shared-ids` in memory too, up to 8 MiB, and that counted as live. Half of that workload's commits had no `SINCE`.
**A source fed those IDs to a paced follower at 512 bytes a second, which is 1.84 MB an hour.**

| 0.3.0 | The four others | The paced follower |
|---|---|---|
| Live MB | Rose to 13 or 14 within six minutes, so within the warm-up, and stayed | 4.2 to 5.3, of which small blocks rose from about 1.3 to 1.7 |
| `shared-ids` | A sawtooth from 8.4 to 12.6 MB | Grew 427 bytes a second, with faults and rests |

At full rate that makes 4.3 MB in 140 minutes, and the smallest file of the failed soak had 4. It would have stopped at about 9 MB after five hours.
The shared IDs have since been deleted. Without them the paced follower had 4.0 to 5.4 MB at 16 points: 5.1 at the first, and 4.5 at the last.

### The disks follow the load

Medians of each ten minutes, in MiB. The load fell while other work took the cores, and rose when that ended.

| | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
|---|---:|---:|---:|---:|---:|
| Commits a second | 7,600 | 6,400 | 5,900 | 4,400 | 8,600 |
| Second relay, all files | 67.7 | 68.3 | 65.1 | 64.0 | 74.8 |
| Its `data` | 54.2 | 54.8 | 52.3 | 50.3 | 58.3 |
| Of that, what the tree needs | 20.7 | 20.9 | 20.7 | 20.9 | 21.1 |
| Of that, what old versions hold | 10 | 11 | 8 | 6 | 14 |
| First relay, all files | 70.0 | 68.6 | 65.5 | 64.3 | 72.2 |
| Follower | 58.3 | 59.1 | 59.8 | 58.6 | 59.5 |
| Paced follower | 56.9 | 56.3 | 56.9 | 55.9 | 60.4 |
| Primary's `data` | 53.6 | 51.6 | 49.6 | 47.4 | 56.4 |
| Primary's `ids.*` | 39 | 107 | 165 | 209 | 212 |

| File | Where it levels off |
|---|---|
| `data` | 30 to 89 under load. A pin or a transfer keeps what is replaced while it lasts, which goes with the rate of commits. At rest it had 31 to 52, with no trend: the primary's was 36 at the first point and at the last. |
| `ids.*` | 208 to 216, after 13.6 million commits. At the failed soak's mean rate that takes 24 minutes, and the warm-up is 20. |
| `log.*` | Medians of 4 to 18. The primary's crept from 17.2 to 17.9 and stayed, since a reused file keeps the size of its longest use. |
| `spool/` | Mostly empty, and 34 at most. A body stays for ten minutes if a follower was cut off in it, and so can move a whole period's median. |
| All others | 0.03 throughout |

So no file was seen to grow without bound, and a change of load alone moved a relay by 11 MiB. With the 4 of the sawtooth of `shared-ids` and the last of `ids.*`, that is the
size of the failure. It is an inference, since that soak's rates are not known.

**The limits on disk are narrower than this noise.** Of 500 soaks put together from random stretches of 150 s of this run, which can have no trend, 228
failed on some follower. The load here varied more than on a machine of its own, so that overstates it. No limit was changed. Judging the disk at the quiet points, less
`spool/` and `ids.*`, would take out the load's part, but those points still spread over 9 to 19 MiB.

### One cause at a time

Live kB after each fifth of the run and 25 s of rest, with a paced follower. Descriptors and threads stayed level in all.

| Cause | Node | Live kB |
|---|---|---|
| 35 idle minutes, with five commits | Follower | 1,651, 1,656, 1,661, 1,666, 1,670 |
| 30 minutes of dialling a dead primary by name | Follower | 1,536 throughout |
| 50,000 pins, each on a new connection | Follower | 1,662, 1,702, 1,756, 1,750, 1,759 |
| 500 kills of the follower | Primary | 1,857, 1,865, 1,866, 1,867, 1,868 |
| 500 kills of the primary, with a commit after each | Follower | 1,743, 1,773, 1,805, 1,766, 1,785 |
| 500 kills of a pair's standby | Primary | 2,376, 2,671, 2,791, 2,986, 3,165 |
| 500 switchovers | A member | 2,348, 2,468, 2,617, 2,716, 2,793 |

- **The lineage has no bound.** It gains 11 bytes for each run or term that commits, in each header: 5.6 kB after 500. Kills with no commit between them
  add nothing. A start each hour makes 100 kB a year, so it was left.
- A member gains 1 to 2 kB for each restart or switchover. By the code those are its kept entries, which are trimmed to 64 MiB. That was not run to its end.
- By the code, look-ups keep 4,096 names, and dials 1,024 addresses with six attempts each. A group keeps one record for a seat, and none for an ended run.
- The tree does not age. A twentieth of the keys took a twentieth of 79 million commits. The keys and small values came to 1.29 to 1.31 MB in each seventh of
  the run, and the pages to 1.6 to 1.8 MB whenever no large value was alive.

### Two buffers that kept their size

Neither grows without bound, but both stay at rest, and the first showed most on a paced follower, whose records are the largest. 4e58c8be fixed both.

| Buffer | Kept | Fix |
|---|---|---|
| The log's | Up to four times its last record, and 8 MiB | A record goes out through 256 KiB, in writes that end on a block. |
| A follower's half-received chunk | Up to a whole chunk, until the next body, since `= {}` does not free a string | It is freed with the link. |

Freeing the log's buffer at each checkpoint was not built, since it would miss a member's entries. Nor was writing large parts in place,
since a write that ends inside a block may have to read it.

| | Before | After |
|---|---|---|
| The paced follower's live MB, at 14 points of the run with a twentieth of the keys | 2.0 to 3.5 | 2.5 at twelve, and 2.9 at two |
| MB/s in commits of 1 MiB, alternately, on busy cores | 77, 110, 112, 107 | 95, 126, 112, 110 |
| The same with 15 MiB | 88, 135, 155, 127 | 160, 161, 172, 180 |

One swing remains. A spool's first chunks stay in memory for as long as the spool. That put 2.1 MB on the second relay at four late points in a row, and
gave it a slope of 2.3 MB an hour in this short run, though it ended at 4.3 MB, where it began.

### Wrong guesses

- **The log's buffer was the paced follower's 1.9 MB an hour.** It was found first, and fixed, but never passed 0.7 MB in the soak. I had read only
  today's code, and taken `shared-ids` for a matter of disk. The code that failed should have been read first.
- **A relay leaks half a chunk in `Copier`.** The stack said where the block was made, not who held it, which was the spool. Its test passed without the fix, which was dropped.
- **zstd's contexts leak.** The paced follower had 7, 7, 7, 8, 8 and 9, and then 5.

## The soak before 0.4.0

The documented soak ran for its 140 minutes at a82519a9, with seed 4041. That is before the release's last changes, among them [those to memory](beyond-the-cache.md) and the division of `Store`.
It had four cores of an overloaded machine, and so reached about 8,200 commits a second: 66 million and 468 faults by its last quiet point. Its record was not checked for wrong reads.

| | Result |
|---|---|
| Memory | Level on all five nodes. Live memory gained 0.08 to 0.27 MB an hour, against a limit of 1.5. |
| Lag | Level on all five |
| Disk | Level on four. **One follower missed:** it gained 3.0 MB in minutes 20 to 90, against a limit of 2.85, and 3.4 an hour against 1.75. |

That follower's medians were 57, 57, 58, 59, 57, 61, 60, 62, 56, 60, 59 and 59 MB. That looks like [the noise above](#the-disks-follow-the-load), but the verdict is a miss, and no limit was changed.
