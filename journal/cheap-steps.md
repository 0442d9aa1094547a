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
| Editing a draft's own pages in place | Not built. By arithmetic it saves 0.002 cores. |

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

**`dispatch` does not fit the default cache.** Its index leaves are 400 MB, and all change within 10 s. So a follower with 512 MB checkpoints without a pause, and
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
