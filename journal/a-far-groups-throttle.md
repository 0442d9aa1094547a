# A far group's throttle

**Problem.** While a member returned to a group that was 60 ms apart, commits took 4.3 s. The primary took 512 unanswered commits for saturation, and 15,000 a second keep 900 on their way.

The case is three members, 15,000 commits/s, and one that misses 400 MB and returns over 100 Mbit/s. Each row is one run, on a very busy machine.

| Step | p99, ms | The return, s |
|---|---:|---:|
| Before | 4,339; 4,386 | 45 |
| Only commits that have waited beyond one round trip count, and no slowing while the member's gap in the log shrinks | 4,430 | 56 |
| Beyond two round trips, and a refill's bytes count as gain | 107 | 55 |

The first try failed twice over. The machine's load added 48 ms to each commit, which at this rate is 720 of them. And during a refill the gap only grows. The two corrections were not measured apart.

A member now gains while it gets data a quarter faster than the log grows. Its lead is kept, up to a quarter of the kept log, so a pause between the stages of a refill starts no slow spell.

A slow spell used to stop all commits for some ticks, and then let all through for one. It now allows each tick its share of bytes, and [admission](admission.md) gives those to light connections first. Only a unit test shows that.

A pair whose old primary rejoins at 30 GB was not run.
