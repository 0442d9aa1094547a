# Chunks in memory

A slow link needs its next chunk for minutes, and a chunk holds a whole value of up to 16 MiB. Three promises meet here: spools keep within `--spool-mb`,
memory stays within 256 MB beyond the cache, and no follower waits for another's link. The figures are single runs, with values of 8 MB and a cache of 64 MB.

| Chunks that find no room | Result |
|---|---|
| Wait in memory, with no limit (0.2.0) | Nobody waits. 530 MB for 60 followers that resume small records. |
| One limit of 64 MiB | Commits under `--sync-followers` took 13 to 17 s. |
| Four times that for bodies that can be shared | 17 ships that came in turn filled it, and commits stopped. 636 MB with 24 ships. |
| **Go to the disk beyond the default budget. Only with `--spool-mb` or on a full disk do they wait in memory, in four lanes.** | Kept. Commits take 0.6 s. A fast follower that resumes gets 128 MB in 1.2 s, against 8 MB in 25 s. |
| Go to the disk beyond `--spool-mb` too | Not built. It breaks the limit that the operator set. |
| Be dropped, and made again for each megabyte that the link takes | Built later, and not kept: see [below](#making-a-chunk-again). |

Bodies for followers that are nearly in step have a lane to themselves.

The peak was still 394 to 412 MB after that. I suspected the held versions, but it came in the first second of the first ship: the best effort takes about ten times a chunk's
size, and several large chunks were packed at once. A lane now makes 16 MiB at a time, or 8 for narrow links, and the peak is 244 to 268 MB.

Two mistakes showed in the simulator. An encoder that rested after each large chunk lost its read-ahead too, and a convoy was not through in 20 minutes. It now frees only its buffers.
And a body's first two chunks, which never touch the disk, were left out of the lanes, so a crowd passed its limit.

## The fast lane

With `--spool-mb`, a fast follower still waited behind a slow crowd of its own lane. A source cannot tell the two apart before it has sent something, unless the follower has a cap.

| Option | Verdict |
|---|---|
| Take the memory from the slowest link of the lane | Not built. That link loses up to 16 MiB that it has carried, and under a stream of newcomers would never finish a chunk. |
| **A fifth lane of 16 MiB, which a link loses for ten minutes if it holds a chunk for 2 s while another waits** | Kept. The other lanes never take a chunk back, so slow links get on as before. |

Beside twelve capped followers, the fast one got 128 MB in 1.0 s, against nothing in 25 s. Beside 24 simulated links without caps it took 12 s, against over ten minutes, and 1 s alone.
Those 12 s are the others' trials, and do not depend on how slow they are.

## Making a chunk again

Slow links still take turns with each other. So an encoder was made to copy its place in the tree before each chunk. While a lane was full, each chunk was cut down to a slice at its
reader's place, 16 MiB over all bodies, and was walked and packed again for the next slice, two at a time. These are single runs with `--spool-mb 16`, on a busy machine.

| Followers, with values of 8 MB | Got under 1 MB: turns, slices | The primary's processor time: turns, slices |
|---|---|---|
| 12 at 500 kB/s, random bytes, for 8 s | 7, 0 | 1.5 s, 5.1 s |
| 12 at 200 kB/s, hex digits, for 20 s | 7, 7 | 35 s, 36 s |
| 36 at 500 kB/s, hex digits, for 16 s | 3, 19 | 11 s, 55 s |

It passed the script, and was not kept. The slices shrink as the crowd grows, so the work grows with its square, and links then wait for the processor for longer than they had waited for each other.
Each copy of a place also kept its version's pages, even after the body had been told to let them go.

## Admit what fits, and queue the rest

Twelve chunks of 8 MB are 96 MB, and the lanes had 256 MiB in all. The crowd waited because its own lane had 48 MiB while the others stood empty, and because the first bodies
took a second chunk each before the last had one. Three changes went in together:

- The lanes of long bodies share 112 MiB, each with a floor. All lanes together can still take no more than before.
- A chunk that is ahead of its link may be made only in the first half of a lane.
- A body that has been admitted gets its next chunk before any that queues, so that it ends and lets its version go.

Single runs of `slow_resumers_take_turns`, with `--spool-mb 16` and links of 500 kB/s:

| Followers | Links that were full: before, after | The primary's peak: before, after |
|---:|---|---|
| 12 | 6, 12 | 119 MB, 157 MB |
| 24 | 6, 12 | 113 MB, 166 MB |

The borrowing is what passes that script, and the queue only orders those that do not fit. A larger crowd still waits, as it must: each link needs its chunk somewhere, and neither the disk nor the memory may hold it.

| Option | Verdict |
|---|---|
| Queue before a body is begun | Not built. Only a body can try the fast lane, so a depot would wait behind the ships again. |
| Keep a place until the body ends | Not built. At 2 kB/s that is days, in which a ship with short contacts gets nothing. A place lasts ten minutes. |
