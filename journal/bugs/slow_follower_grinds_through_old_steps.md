# A slow follower ground through old steps

Found by the tester of failures at scale. 100 s after a burst, a follower with a cache of 2 MB and a slow disk still lacked a third of it, and applied 24 commits a second.

**Cause.** Steps were chosen by counts of pages whatever the follower's speed, and the whole backlog could be sent at once, without its patches. Sent steps are never replaced.

**First fix.** A late follower that reads its disk is sent about 4 s of work ahead, by its measured speed. If it loses ground for eight samples in a row, that speed is weighed against a delta. See [gaps-in-the-steps.md](../gaps-in-the-steps.md#a-follower-that-loses-ground).

**Second cause.** It then took 65 to 86 s of its 100, all of them at the disk's limit. About half of the reads were of single patches that lay side by side: to read ahead for the delta, to count its
pages at its end, and for the cleaner.

**Second fix.** They are read together, as for [the returned follower](returned_follower_falls_behind_again.md). It then took 37 to 47 s in four runs.

**Test.** `WaitingSteps.AreFewForAFollowerThatReadsItsDiskThoughTheyComeWithPatches` for the queue. The choice by speed has only `tests/faults/transfers/slow_follower_grinds_through_old_steps.py`.

**It came back with blind deltas from 4 s behind** (38b434fc). The script passed one whole run with that, and failed the next two. Side by side, two runs each:

| Code | In step after the burst, s |
|---|---|
| Before that day's changes (aefd60bb) | 4, 13 |
| With them (fd5ec60a); or without the pacing of its reads; or with a client's surroundings read again | Not after 95, in all six |
| With them, but 8 s | 6, 21 |

Each run had one blind delta. With 4 s, about 130 blind steps followed it, which the follower applied at 130 commits a second; with 8 s, 30 to 50. I infer that the delta came too early in the burst, and that steps which are sent are not replaced.
The commit was reverted. A longer burst may do the same with 8 s, and that was not tried.
