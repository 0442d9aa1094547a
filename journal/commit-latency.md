# The tail of commit latency

**Problem.** At a steady 15,000 commits/s the p99 was 4.2 ms against a target of 2, and smaller checkpoint steps had not
cured it. A lone client waited 1.8 times a bare sync and a round trip, against 1.5.

Runs are `bench live --followers 0` on an idle 32-core virtual machine with Linux 6.18, 8 to 12 s each, one run a row.

## Finding the cause

I suspected the disk: checkpoints, or the log's growth. But a run with no checkpoint in it had the same p99, and so had
one on tmpfs. Timestamps showed that a seal takes 3.7 ms, once in 40, and 3.7 plus the median is 4.2.

The sealer takes no lock that a commit needs. `perf sched` showed that threads of the commit path were woken on the
sealer's core, with 28 cores idle, and waited there until it had finished: 51 of about 100 waits over 1 ms came straight
after the sealer. This kernel packs light threads on few cores. Any kernel has to when cores are few.

| At 2c6dc8d | p50, ms | p99 | p99.9 |
|---|---:|---:|---:|
| As it was | 0.61 | 4.27 | 5.5 |
| On tmpfs | 0.25 | 3.83 | 5.1 |
| The sealer under `SCHED_IDLE` | 0.69 | 1.53 | 3.8 |

## Options

`SCHED_IDLE` proved the cause, but a busy machine would then never seal, and a thread cannot leave it without privilege.

| At 2ea6731, each with lines taken out | p50, ms | p99 | p99.9 | Cores |
|---|---:|---:|---:|---:|
| Short scheduler turns for the commit path, long ones for the rest (`sched_setattr`) | 0.61 | 3.68 | 4.6 | 1.24 |
| **The sealer yields every 0.1 ms** | 0.52 | 0.92 | 2.7 | 1.24 |
| Both (7e81850) | 0.59 | 1.16 | 2.8 | 1.28 |
| Both, and a lone connection syncs for itself (9575f2f) | 0.40 | 0.80 | 2.4 | 0.68 |

I expected the turns to be the real fix, since they need no change to the work. They did almost nothing, and were
removed in 532d037. That commit also moved the yield into the hashing and encoding of every background task. With a
follower on the same disk the p99 was then 1.1 ms (b0d204b), where an earlier run on a shared machine had 7.0.

After a yield that cost some time, the task runs for as long again before the next. So a saturated machine can double a
seal's time, but not multiply it by the number of yields.

The first version called `sched_yield` from the engine. The simulator takes that for a wait on another task, and 7% of
seeds reported a deadlock (fixed in b95e50e). The yield now acts only on the real executors' threads.

## A lone connection

A commit crossed two wake-ups that the floor does not have. A loop with one connection now writes and syncs for itself
when the pipeline is empty. It is closed to new connections meanwhile, and the loop that accepts never does this, so a
hung disk holds up no other client. Past seven connections, loops are shared and commits take the other path.

| `commits --clients 1` at 2ea6731 | Median, ms | Floor | Ratio |
|---|---:|---:|---:|
| Through the writer | 0.284 | 0.160 | 1.78 |
| **On the loop** | 0.233 | 0.158 | 1.47 |

The benchmark's open loop is one connection, so it takes this path too. The rows above without it show what a pool of
connections gets.

## Where it ended

Three runs each, alternately, on an idle machine: 5 s of `live` at 500 MB, and 2 s of a lone client.

| | 47305ea | 399f863 |
|---|---|---|
| p99 at 15,000 commits/s, ms | 3.10, 2.78, 2.75 | 0.86, 0.80, 0.76 |
| The primary's cores | 1.17, 1.16, 1.17 | 0.64, 0.67, 0.64 |
| A lone client's median, ms | 0.361, 0.293, 0.314 | 0.260, 0.273, 0.245 |
| The same, over that run's floor | 1.69, 1.77, 1.42 | 1.26, 1.53, 1.51 |

The floor varies more than the client's wait does, so the lone client is at its target and not safely within it. Over
ten minutes at 2,000 MB the p99 was 1.37 ms and the p99.9 8.0, which is no better than before.

## Left alone

The end of a checkpoint frees its places and pages under the writer's lock: twice about 4 ms at 2,000 MB, and more for a
larger checkpoint. Removing surplus log files all at once took 16 to 33 ms after a peak and delayed syncs meanwhile, so
they now go one at a time (bb6cabd). That change was not timed by itself.
