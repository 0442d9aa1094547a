# Reads after a restart, and what else a start from lists left open

[At 200 GB](page-lists-at-200-gb.md) a restarted follower was in step in 5.5 and 7.9 s, but clients' reads had a p99 of 96 and 42 ms, against 20. All figures here are from 25 GB of `freight`, at the full
15,000 commits a second on two cores, unless they say otherwise. A throwaway build forced the rules for a large file on. No answer was wrong. **None of this ran at 200 GB.**

## The model

At 25 GB a catch-up reads 120 to 200 MB and takes 2 s, where the real size reads 500 to 650 MB. So the disk was cut to 30 MB/s from the moment that the follower served until it was in step.
The queue of patient reads and the surroundings of a client's read were cut to a quarter too. Without that, the client took half of the disk, and pacing gave 29 to 180 ms.

## One rule: whatever catches up reads patiently

Only a staged body had kept to the [pace](the-field-return.md#reads-during-a-return). Now every body does, and so do steps that are a backlog. Each run is a kill or a power loss, in turns with the other rows.

| | Reads' p99, ms | In step, s |
|---|---|---|
| Before | 191, 229 | 4.9, 5.6 |
| Paced | 45, 31, 44 | 5.8, 5.6, 5.6 |
| Only: no surroundings for a client's read | 209 | 6.0 |
| Both | 26, 36, 26, 24 | 5.2, 5.6, 5.3, 5.2 |
| Paced, with a first rate that is 15% lower | 14 | 5.3 |
| **All three** | **11, 23, 13, 19** | **5.1, 5.5, 5.6, 5.3** |

- **The first rate** was what the disk had served during the jam, when clients took next to nothing. Once freed, they waited through three to eight further cuts.
- **The surroundings** were 32 or 64 kB for each record. I did not measure what they had gained for clients whose keys lie close together.
- **What stands in the way.** The follower learns the disk's limit only from a jam, which costs five slow reads whatever follows. So the p99 is under 20 ms only if the catch-up lasts for over 500 reads.
  The landed code, on the full disk, had 10 ms among 335 reads after a power loss, and **58 ms among 151** after a kill. The longest read took 95 ms.

## The starts that took over 11 s

[That model](breaking-page-lists.md#why-reads-wait-after-a-power-loss) showed it again, and a debugger found [the scrub](bugs/scrub_holds_up_a_start.md).

| Serves after, s | Before | After |
|---|---|---|
| A kill | 0.7, 1.7, 2.9, 2.8 | 0.6, 0.6, 0.6 |
| A power loss | 13.8, 13.9, 18.9 | 3.6, 2.9, 3.3 |

What is left is the reading of the log at that model's 3 MB/s.

**A wrong guess.** With the disk at 30 MB/s throughout, and a crash every 20 s, the log grew from 48 to 188 MB. The lists then passed their limit in memory, and a start took 22 s.
I made a checkpoint due as soon as the pages are built, but it already was. It had not ended before the next crash. On the full disk it takes 2 to 4 s, and the log stayed under 53 MB.

## A staged body's wait

The wait is there, but the link does not share it, since the body goes to the inbox meanwhile. So it was not removed. Each is one run.

| Seconds from the start | 100 s off | 300 s off, reads at 30 MB/s |
|---|---:|---:|
| Serves | 0.8 | 0.8 |
| The listed pages are built | 1.6 | 2.5 |
| Their checkpoint ends, and staging begins | 3.6 | 4.4 |
| The body is received; applied | 7.4; 8.0 | 15.8; 17.3 |
| In step | 8.7 | 18.1 |
| The link's limit, for 34 and 75 MB | 5.8 | 12.5 |

At 200 GB I reckon that staging begins at 8 s and needs 19 s, while the link is busy until 26 s. The wait then costs about a second, and the whole takes 31 to 33 s, against 30.
The rest is the time to the first bytes, and the delta for the commits that the body took.

## Following

| 100 s, one run each | Cores | Lag p50, ms | Reads' p99, ms |
|---|---:|---:|---:|
| As it is | 0.54 | 294 | 35 |
| No scrub | 0.53 | 274 | 10 |
| Steps of 200 ms | 0.60 | 400 | 22 |

The host was busy, and equal runs differ by a tenth. So longer steps showed no gain. The scrub costs no processor to speak of. Its bursts may cost readers, though: this model's small cache leaves the disk two thirds busy.

| Of 26,413 samples | Share |
|---|---:|
| Threads: applying; checkpoints and the scrub; the benchmark's reader and its questions | 69; 20; 7% |
| zstd | 18% |
| Hashing | 13% |
| The caches and their locks | 13% |
| The kernel | 12% |
| Finding, joining and applying patches | 8% |
| Copying memory | 6% |
| Listing the pages | 2% |

Only hashing and copying have a function of over 2%. Going from 0.69 to 0.6 needs 13%, which is all of the hashing or two thirds of the checkpoints. **I found no simple gain, and the target stays missed.**

## A short absence

**This change was reverted,** since it made [a slow follower grind](bugs/slow_follower_grinds_through_old_steps.md).

`longest_blind_steps` is now 4 s. The [reason for 8](bodies-for-a-crowd.md#a-short-absence) was that a delta had to be staged, and a short one is now built in memory.

| Switched off for 4 s: seconds until in step; MB | Blind steps | A blind delta |
|---|---:|---:|
| The full disk | 4.0; 9.5 | 3.7; 6.8 |
| A quarter of it | 8.7; 10.5 | 7.6; 10.3 |

The bytes include the blind steps that follow in both. Each is one run. By the earlier table, 7 s at 8 Mbit/s now take 1.7 s in place of 8.3.
One inversion is left: up to 4 s go as steps, so 3 s took 1.9 MB there and 7 s took 1.3, in the same time. A kill's backlog is of that kind, and I did not change its path without a run at 200 GB.

Three tests had the 8 s built in. `Plan.ABlindDelta` now checks both sides of 4 s. `Cold.TheOnlyFollowerGetsBlindStepsAfterASlowRestart` and
`WaitingSteps.AreFewForAFollowerThatReadsItsDiskThoughTheyComeWithPatches` are about steps, so they set 8 s themselves and keep their assertions.
