# Commits that wait for a checkpoint

**Problem.** At 20 GB with little memory, straight after a flat-out feed, the commit p99 during a catch-up was 3.5 s
([commits-during-a-catch-up.md](commits-during-a-catch-up.md)). The cause is now known. One remedy was built and not kept, so the
wait is still there.

## The cause

A patched 232b83c printed each checkpoint's start and end, each wait of the writer with its reason, and each sync over 50 ms.
The primary had `--cache-mb 1400`, as at 20 GB, so a checkpoint is due at 400 MiB of unsaved pages and changes wait at 700.

In one `catch-up --size-mb 8000 --shifts 0.25` on a shared machine, the load and the feed had 11 waits over 0.5 s, the longest
2.3 s. All 11 ended within 0.2 s of a checkpoint's last page. None was for a seal, and no sync took 50 ms. In the runs on a slow
disk below, the same held for all 29 waits over 2 s. Two things add up:

- A checkpoint frees the pages that it writes only at its end.
- Under overload the next one begins with little room. In that feed each after the first began at 478 to 642 MiB, not 400.

The checkpoint that the feed left behind began at 549 MiB and took 7.4 s beside the follower's writes, where the others took 2.5
to 4. It ended at 624, so that run just missed a stall. The 20 GB run was not repeated, and that it had this cause is an inference.

**Wrong guesses.** I expected a small cache to show the same thing sooner. With `--cache-mb 400` the waits were mostly tens of
milliseconds: pages held for old snapshots set the limit there, and it rises as they are let go. At 4,000 MB with the large cache,
`freight` does not change enough different pages to reach the limit.

## The option: pacing

Once changes had waited in the second half of a checkpoint, the next one gave out seven eighths of its room in step with the pages
that it had written, and the primary's writer waited whenever it was ahead of that. It was about 35 lines, and was never committed.

The slow disk was a preloaded `pwrite` that slept 20 ms for each MB written to the primary's data file, with the files on tmpfs.
The runs are `--workload uniform --size-mb 1000` at 232b83c, three pairs, each pair side by side on a shared machine. A checkpoint
took 10 to 17 s, and the disk could not carry 15,000 commits/s.

| Slow disk | As it is | Paced |
|---|---|---|
| `commits --seconds 30`, 256 clients that wait: the longest wait, s | 11.6, 13.4, 11.6 | **0.12, 1.02, 0.20** |
| Their p99, ms | **8.8, 4.4, 4.1** | 102, 790, 104 |
| Thousands a second | 9.3, 10.3, 10.1 | 12.0, 11.0, 12.1 |
| `live --followers 0 --seconds 40`, 15,000 offered a second: p99, s | 9.7, 12.4, 15.6 | **7.4, 7.2, 6.8** |
| Thousands a second | 13.6, 13.6, 12.3 | 13.1, 12.5, 12.3 |
| `catch-up --shifts 0.2`: the writer's longest wait from the feed on, s | 13.2, 11.4, 12.2 | 1.6, 12.1, 1.3 |
| Commit p99 while catching up, s | See below | 3.9, 5.1, 0.8 |

On an idle 32-core machine with its own disk, three runs each, alternately, at f94b592, it changed nothing beyond the noise:

| Fast disk | As it is | Paced |
|---|---|---|
| `commits --threads 8 --seconds 10`, thousands a second | 214, 212, 205 | 210, 194, 221 |
| The standard catch-up, in step after, s | 3.42, 3.67, 3.52 | 3.62, 3.50, 3.51 |
| Its commit p99, ms | 6.9, 12.7, 10.3 | 7.0, 9.6, 6.7 |
| `catch-up --size-mb 8000 --shifts 0.2 --rate 60000`, `--cache-mb 1400`: commit p99, ms | 22, 27, 26 | 22, 22, 24 |

**Another wrong guess.** The unpaced catch-ups on the slow disk reported a p99 of 5.5, 1.1 and 0.7 ms, which looked like a large loss
for pacing. But the benchmark counted only the commits that were answered before the follower was in step, and they had 37,000 to
60,000 samples where about 120,000 were due. The rest were still in a wait of 7 to 11 s. The benchmark now waits for them.

## Choice

Not kept for the first release. Pacing does turn one long wait into many short ones, but:

- It does not cure the case that it was built for. Commits that arrive at a fixed rate queue up behind a disk that is too slow
  however the waits are cut, and the p99 stayed at seconds.
- A checkpoint that begins with no room, or follows a calm one, is not helped. One paced catch-up still waited 12 s.
- For clients that wait for each reply, it trades the longest wait for a p99 that is 12 to 180 times as long.
- It adds a way for the writer to wait, which had no test with a full disk or a failed checkpoint.

It is worth taking up again if clients' timeouts matter more than their p99. Freeing pages as a checkpoint writes them would remove
the long wait at its source. That was not tried.
