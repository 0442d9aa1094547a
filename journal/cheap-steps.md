# Cheap steps, and followers that are late with them

## The problem

A follower of `freight` took 0.37 to 0.5 cores, where replaying the commits (0.06) and hashing their pages (0.07) come to
0.13. One that fell 2 s behind got only bodies, so a late relay had no steps to forward and had to encode more.

A profile at 9fd7db5 (1,000 MB, 0.47 cores) had SHA-256 at 0.09, the rest of the rebuild at 0.23, the shortcut at about 0.06,
and unpacking and the link at 0.035. Wake-ups were under 0.02, so I left the threads alone. An
[earlier entry](parallel-rebuild.md#live-steps) found no saving in the rebuild because no function stood out. They were all one
cost: each page was taken apart into cells, found by a search, three times over for reading ahead, and then searched for again to be freed.

All figures are single runs on a shared 32-core machine at a load average of 45 to 80, where one SHA-256 takes 3.5
microseconds against 2.7 when it is idle. The same build varied by a quarter from run to run.

## Each change

`bench live --size-mb 1000 --seconds 40 --seed 21 --followers 1`, before pages were compressed. The figure includes the benchmark's reader.

| Change | Commit | The follower's cores |
|---|---|---:|
| None | 9fd7db5 | 0.38 |
| Amend held pages by index, and read ahead only after a miss | c1177a0 | 0.32 |
| Hash sixteen pages side by side: 1.5 microseconds each | 5812c41 | 0.28 |
| No shortcut, and steps logged packed (0.23 MB/s against 2.6) | cd90e94 | 0.18 |

With compressed pages and 2,000 MB it took 0.30: the step 0.20 and the checkpoints 0.09. At three times the load it went from
0.85 to 0.51, and on `dispatch` from 1.46 to 0.63. Sharing a step of `dispatch` between threads took 0.76, for 28 ms less lag
at the median, so only far larger steps are shared now.

The shortcut's price was a restart: 17 s after a checkpoint it now takes 1.7 s, against 0.6. Replay no longer hashes, or it would be
the 6 s that the shortcut was [made for](follower-log.md).

| Not kept | Why |
|---|---|
| Keeping a child's hash in its parent's pointer while both are in memory | Built. It cut 0.009 cores of cache misses and added 0.012 of comparing. Even without that, 4% is too little for a rule about who may write to a page. |
| Two messages at once with the SHA instructions | Not built. At most twice as fast, and sixteen lanes gave 2.35. |
| Intel's multi-buffer library | Not tried. It would be a dependency for one architecture, and the lanes are about 100 lines. |
| Editing a draft's own pages in place | Not built then. By arithmetic it saves 0.002 cores on a follower that is in step. It [came later](#small-things), for one that is late. |

## On one core

On the fleet's one-core machines a follower took 0.30 cores. At c68b2f9 on the shared machine, applying was 0.21 of 0.32, and the checkpoints 0.085.
A third of the applying waited for memory: a step's 4 MB of pages had left the core's cache by the time that they were hashed.

Builds were run side by side as followers of one primary, each pinned to a core, and sampled for 30 s. Two copies of one build differ by a tenth, so these
are the times of the functions concerned, in thousandths of a core.

| Change | Commit | The hash's rounds | Gathering children's hashes | All of applying |
|---|---|---:|---:|---:|
| None | 264b440 | 40 | 18 | 180 |
| Prefetch in the sixteen lanes; copy children's hashes into each amended page | 158887d | 35 | 23 | 180 |
| **And hash every 192 pages as they are built; copy the hashes then** | 3a43a75 | 32 | 14 | 155 to 165 |

Copying the hashes failed a second time at first, since it only moved the miss from one step to the next. It gains only right after the children are hashed.
Without it, the last row has 20 in place of 14. Neither copying them into the upper pages too, nor prefetching the whole frame that a page is about to be
written to, gained anything.

At three times the load, lag came in bursts of a second, one for each checkpoint. I blamed the pace at which a checkpoint hands out memory, and made it more
generous at the start. That changed nothing. The scheduler was giving the checkpoint half of the core, where the applier needed a little more than half.

| Fourteen followers, `live --rate 45000 --seconds 70` | Lag p99: the median follower's, the worst's, and the fleet's |
|---|---:|
| Equal shares (9c01cb9) | 0.92, 2.17, 1.23 s |
| **On one core, each step of a checkpoint waits up to 100 ms for the applier** | 0.21, 1.21, 0.52 s |

Half of the followers in each run had the more generous pace, and could not be told from the others. A lower priority was not tried: readers would then starve a thread
that holds the checkpoint's lock.

Checkpointing every 30 s in place of 20 (32f6f59) was taken out again. The fleet's followers took 0.27 and 0.29 cores in two runs with it and the changes above, against 0.30 and 0.31 before, and needed up to 7 s
to serve after a power loss, where the aim is 5.

**`dispatch` did not fit the default cache,** which has [since grown](#memory-for-the-hot-pages). Its index leaves are 400 MB, and all change within 10 s. So a follower with 512 MB checkpoints without a pause, and
reads back what it has just saved. Before those last changes, seven such followers took 0.81 to 0.91 cores, which is all that the tunnel leaves, and lagged 2 to 11 s at the median. Seven with
2,000 MB took 0.66 to 0.79, and six of them lagged 0.1 to 0.3 s.

## Composing

Merging the steps' instructions would need the bounds and cells that they name, which only the trees between them have.
So each step is built, and only the last is hashed. Building is now the cheaper half, and a step that names a page by its hash
only has that page hashed early. From `transfer_measure --size-mb 1000 --step-ms 40 --compose 1 2 4 16`, in cores:

| Steps at once | 1 | 2 | 4 | 16 |
|---|---:|---:|---:|---:|
| Unpack | 0.016 | 0.015 | 0.016 | 0.014 |
| Build | 0.074 | 0.063 | 0.063 | 0.051 |
| Hash | 0.062 | 0.050 | 0.040 | 0.020 |

A follower was held to a part of one core for 25 s, by stop signals (500 MB, 15,000 commits/s):

| Its share | | Longest lag | Bodies that its source encoded | Lag under 0.2 s again after |
|---|---|---:|---:|---:|
| 0.15 | Bodies when late (9fd7db5) | 7.8 s | 251 | 1 s |
| 0.15 | Composing (0103533) | 4.6 s | 0 | 1 s |
| 0.08 | Bodies when late | 13.9 s | 218 | 1 s |
| 0.08 | Composing | 15.2 s | 0 | 3 s |

Far beyond its means, a follower does no better than with bodies, which leave out values that were overwritten. Its source does.

## A relay that is late

| Way | Verdict |
|---|---|
| A window without a limit, on disk | A relay that is too slow would fall behind for ever, where a body bounds its lag. Not built. |
| Its followers move elsewhere | They would all move at the peak, when every relay is as late. Not built. |
| **The source sends steps that the relay only passes on** (0103533) | Kept. It costs the link each step twice at worst, and only while the relay is 8 MiB late, in a body or full. |

At first the followers of a relay with a full disk still fell behind. The relay paused for up to 2 s before it asked again,
and dropped the steps that came meanwhile. It now asks at once.

## Slack on one core

After all that, a one-core follower still had no slack. On `freight` it took 0.27 to 0.29 cores. On `dispatch` with the default cache it took
the whole core and lagged 2 to 11 s, and after a peak it needed 22 to over 70 s.

Unless a table says otherwise, builds ran side by side as followers of one primary at 2,000 MB and 15,000 commits/s, each pinned to a core of one virtual machine, and were
sampled for 20 or 40 s at a time. A range is over those samples. "Eight machines" are separate ones with one core and 4 GiB each.

### The roofline of `dispatch`

Its 13,500 edits of orders a second change an estimated 60,000 leaves, out of 110,000 that all change within 10 s. Those are 450 MB.

| Each second | Cores |
|---|---:|
| Hashing 80,000 pages, at 1 microsecond | 0.08 |
| Copying them from memory, at about 1 | 0.08 |
| Unpacking the steps, as measured | 0.04 |
| Compressing 110,000 leaves every 20 s, at 15 microseconds | 0.08 |

So about 0.28, if the leaves stay in memory. If they do not, each change also pays for saving a leaf and reading it back, which is ten times as much.

### Memory for the hot pages

| Cache, MiB | Commit | A checkpoint is due at about, MiB | Checkpoints' cores | All cores | Lag p99, s |
|---|---|---:|---:|---:|---:|
| 512 | 5432936 | 256 | mostly on the applier | 0.98 | 2.6 to 3.1 |
| 1,000 | 5432936 | 280 | 0.42 to 0.44 | 0.89 to 0.96 | 0.19 to 0.26 |
| 1,300 | 5432936 | 360 | 0.33 to 0.35 | 0.91 to 0.96 | 0.20 to 0.23 |
| 2,000 | 5432936 | 550 | 0.22 to 0.33 | 0.72 to 0.87 | 0.18 to 0.22 |

A larger cache alone gained little, because only half of it could be unsaved. The rows below have the longer steps too.

| Cache, MiB | Commit | Due at | Checkpoints' cores | All cores | Lag p99, s |
|---|---|---:|---:|---:|---:|
| 512 | 0895358 | 256 | mostly on the applier | 0.94 to 0.99 | 0.9 to 1.4 |
| 1,300, half of it unsaved | 5432936 | 360 | 0.42 to 0.44 | 0.84 to 0.91 | 0.24 to 0.49 |
| 1,000, seven eighths | 0895358 | 490 | 0.16 to 0.27 | 0.56 to 0.66 | 0.23 to 0.29 |
| **1,300, seven eighths** | 0895358 | 630 | 0.20 to 0.23 | 0.57 to 0.61 | 0.23 to 0.26 |

The default is now a third of the machine's or the control group's memory (0962bb0). It stops at 1,536 MiB, since a large machine is often shared. A checkpoint keeps the pages that it
captured while commits replace them, so the cache needs twice the hot pages, and 1,000 has no slack.

| Not built | Why |
|---|---|
| Unsaved changes that cost their own size | Every step must hash the whole leaf, so it would have to be unpacked for each change: 60,000 times 8 microseconds is 0.5 cores. |
| Freeing a captured leaf as soon as it is written | Readers share the captured tree, and would be sent to a place that is not yet on the disk. It would let `dispatch` fit about 700 MiB, not 512. |
| Hot pages uncompressed | By arithmetic it saves 0.08 cores, and writes 1.4 TB a day. |
| No attempt at a patch for hot leaves | Attempts are 38% of a checkpoint and compressing is 29%. But each success spares a compression, so the gain is a fifth at most, for more bytes. |
| Checkpoints less often | [Restarts](#what-it-costs) are too long already. |

### Longer steps

A step makes a hot page once, however many commits changed it. `--pace` gave followers of one primary steps of three lengths, on a loaded machine.

| `freight`, a step every | Applying, cores | All cores | Lag p50, p99, s |
|---|---:|---:|---:|
| 40 ms | 0.186 | 0.31 | 0.03, 0.07 |
| **120 ms** | 0.135 | 0.26 | 0.10, 0.17 |
| 200 ms | 0.110 | 0.21 | 0.16, 0.29 |

I stopped at 120 ms (0895358), because a ship on a lossy link had a p99 of 0.4 s against an aim of 0.6. On `dispatch` applying went from 0.49 to 0.36 cores,
and the primary's encoding from 0.58 to 0.43.

The interval follows the pages in the last step, so a light load keeps 40 ms. It also stops at 8,192 pages. I saw only later that a cache under 256 MiB would have staged each
such step, and gave it the room (7b54ddf). Waiting at the follower, and composing, was not built: it saves only the hashing and copying, and neither the primary's work nor any bytes.

### A checkpoint too many

A follower made 16 checkpoints in 190 s, where I expected 10. I blamed memory. But the cleaner is paced by a checkpoint's writes, so its pass ends during one, and it then asked for another at
once to free its segments. That one wrote 17,000 pages again on `freight`, and about 60,000 on `dispatch`. Under a load the pass now waits for the next (8b01616). Checkpoints on `dispatch` then took 0.11 to 0.18 cores
on the eight machines, against 0.20 to 0.23 above. The price is one checkpoint's writes more in the file.

### Small things

| Change | Commit | Gain, in cores |
|---|---|---|
| The order of additions in the sixteen lanes, and no test of each lane until the shortest ends | d6b0fc0 | Hashing: 0.099 to 0.089 on `dispatch`, 0.030 to 0.028 on `freight` |
| Reading the instructions ahead, to prefetch the next leaf | Built, and not kept | 0.007 of 0.42 on `dispatch`, and 0.001 on `freight`. The wait moves to the prefetch. |
| Composed steps edit their own pages in place | 3875bcd | Not measured alone. A page that stays where it is counts as kept, so the search for dropped pages needed no change. |

### Peaks

I expected longer runs of composed steps to cure them, and compared limits of 16,384, 40,000 and 150,000 pages by pausing followers for 8 s. All took 3 to 16 s to return, in no order. The profile of
one showed checkpoints and staging, and hardly any steps. The trouble was two cliffs.

1. **A single step of over 16,384 pages was staged,** after a checkpoint of all hot pages. A primary under a peak makes such steps, as its encoder falls behind. The limit is now an eighth of the cache.
2. **Each delta in memory began with a checkpoint:** 3.7 s of its 5.4. It now builds on the unsaved pages, unless one is due anyway.

`peak --workload dispatch --seconds 40` on the eight machines, with default settings:

| Commits/s | With | Longest lag, s | The slowest is in step after, s | Bodies |
|---:|---|---:|---:|---:|
| 37,500 | The changes above, before 772b363 | 31 | 27 | 17 |
| 37,500 | **The first cure** (772b363), and deltas in memory, which it did not use | 2.7, 2.2 | 1.4, 2.3 | 0, 0 |
| 58,000 | The same | 16 | 16 | 71 |
| 58,000 | **Both** (c7d68ef) | 11, 14 | 11.4, 9.1 | 124, 115 |
| 57,000 | And each delta shown before the next begins (5359189, 421f83d) | 13 | 11.5 | 131 |

The first run also reported 143 wrong answers, at its starting version, while all roots agreed. I had given `--skip` the version, which includes the load's 20,410 commits. With the right number there were none.

At 58,000 the primary is at its own limit, and its changes outgrow a step. The quicker followers ask it for more deltas, which left its rate as it was.

I thought that the pages which a delta replaces, kept until it is shown, were what made checkpoints come every 12 s. Showing it at once did not stop that, and gained nothing that these runs can tell. They
are still kept while the log is synced, and the upkeep probably finds a checkpoint due just then. That was not proven. Curing it would not help the worst case, which is a peak that ends as a slow
machine begins a checkpoint of 6 to 7 s.

Following a bulk load may have got worse. Its deltas add pages where these replace them, so one can now find too little room, and be rebuilt twice. The followers were level about 13 s after a load of 2,000 MB before c7d68ef, and
15 and 19 s after it. In one more, whose commits began at once, they needed 22 to 48 s, and in the final run 33 s.

[The final runs](figures-of-0.3.0.md#beyond-what-followers-can-do), at 62e5c7d and beside a fleet of 110 on the same hosts, were worse for the slowest machine, which then needed 0.8 cores at the ordinary load. At 37,500 commits/s one follower
fell 10 s behind, was sent no delta, and took 17 and 22 s to return. The [rule](steps-or-a-delta.md#the-rule) takes a page of a delta for eight of a step. One that is built in memory costs about three: 110,000 pages took 1.5 to 2 s.
A source does not know that its follower builds in memory. Telling it is the next thing to try, and was not built.

### What it costs

**Restarts on `dispatch`.** A follower that checkpoints without a pause has a few seconds of log. It now has 20 s, and the 5 to 10 s that a checkpoint takes beside the steps.

The first eight restarts took 8 to 19 s, about what applying those steps had cost, although replay was meant to hash nothing. But a step of over 4,096 pages has several chunks, and each chunk's check hashed its pages. Longer
steps had brought `dispatch` over that line, for composing too. Logged steps now leave those checks to the root (421f83d). The time for each MB of log went from 0.45 to 0.3 s, though a probe that shared the core was slowed
at the same time, so the gain is less than that.

| To reach 5 s | Verdict |
|---|---|
| A checkpoint every 10 s | Not built. By arithmetic it takes 0.15 cores more, and restarts would still take up to 8 s: reading 110,000 leaves and touching 450 MB of new memory alone take about 3. |
| Composing the log's records | Not built. The leaves are three quarters of the pages, and few repeat within what memory allows. |

I kept the slack, since a follower needs it all day. A follower also waits a whole interval after its start before it checkpoints, so a second crash within that time replays both logs: 21 and 23 s for 57 and 68 MB.

**The first checkpoint after a start** doubles the memory in use, and these virtual machines take about 4 s for each GB that is touched first. Five of the eight then had a lag p99 of 0.55 to 1.2 s over 90 s, against
0.26 to 0.29 s later. Taking that memory ahead of time was not built, since `freight` would keep 200 MB that it never needs.

**`freight` still takes over 0.2 cores** on most of these machines. Steps of 200 ms would take off about a fifth, and leave a ship on a lossy link no room. Its profile is flat: hashing 15%, the checkpoint's zstd 12%, and nothing else over 4%.
