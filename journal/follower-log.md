# How a follower makes a step durable

**Problem.** A follower in step should use at most half a core, write at most 15 MB/s, and serve within 3 s of
a kill. These pull against each other: what is not written as pages must be rebuilt at a restart.

All runs are `tidemark bench live` on `freight` at 2,000 MB and 15,000 commits/s, with the default cache and a
checkpoint every 20 s. Figures are the follower's, over 40 s, one run each, on a shared 32-core machine with a
load average of 24 to 56. "Asked" is `wchar` in `/proc/PID/io`. "Charged" is `write_bytes`, which counts whole
large folios and so overstates scattered writes. The restart is timed from the start of the process to its first
answer, after a kill 18 s after a checkpoint, with the files in the page cache and no primary.

| Option | Commit | Asked, MB/s | Charged, MB/s | Cores | Restart |
|---|---|---:|---:|---:|---:|
| Stage every step in the data file (`step_bytes = 0`) | 73c1864 | 113.0 | 438.7 | 0.77 | not timed; nothing to replay |
| Append small bodies to the log | 73c1864 | 13.1 | 15.2 | 0.47 | 5.78, 5.86, 6.16 s |
| The same, with a shortcut | 257e153 | 13.7 | 15.6 | 0.49 | 1.75, 1.37 s |

Staging every step also could not keep up with 25 steps a second: its lag was 1.5 s at the median and 3.1 s at
p99. It remains the path for large bodies.

## The restart

I had expected replay to be quick if it hashed only the last root. It was not: hashing is under a tenth of a
step's cost. A step changes a few hundred scattered leaves and nearly as many interior pages above them, and the
profile was flat: making those pages, finding which old ones they drop, and faulting in fresh memory. The primary
replays the same 18 s in 1.15 to 1.22 s, because it edits its pages in place.

| Way out | Verdict |
|---|---|
| Checkpoint every 8 s | Not built. Writes were already at 13 of 15 MB/s, most of them checkpoints. |
| Make a step three times cheaper | The largest entry in the profile was 11%. |
| Serve the checkpoint while replaying | It is an older version than was shown. |
| A shortcut (9b94a60) | Chosen. |

A shortcut is an ordinary body from the last checkpoint to the newest version, written once the steps since
would rebuild 80,000 pages. Each page is in it once, however often it changed: it was 2.5 MB at the kill. It
needed no change to the log or to recovery, since the hook that replays a step jumps ahead at the first and
passes over the rest. The log stays complete and the root is checked afterwards, so a bad shortcut costs only
time. None is written while the steps have rebuilt fewer pages than are unsaved, as under uniform keys, where it
would save nothing.

Steps are logged unpacked, about 2.6 MB/s, which keeps unpacking out of the restart.

At 5,000 MB on an idle machine (f79adc2, `tidemark bench requests --size-mb 5000 --seconds 17`), the follower
served 1.10 s after a kill and the primary 0.79 s. That is one run, and the kill was not timed to fall just
before a checkpoint.

The shortcut has since been [removed](cheap-steps.md), and steps are logged packed.
