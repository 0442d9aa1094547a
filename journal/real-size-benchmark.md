# Making the real size routine

## The problem

The [one run at 200 GB](0.5.0-at-200-gb.md) took 32 minutes to set up, with four programs that reached into `freight`'s private fields and a driver that was stepped by hand.
Its table came from separate scripts, and rebuilding its ledger of sampled writes took 13 minutes. Nobody could repeat it after each change, or on another workload.

`tidemark bench real-size` is now the field case with short cuts. `field` is the same code without them.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Must a short cut give the trace's own bytes? | No. Each record gets its own random numbers, and the ledger notes what is really sent. | The exact trace. The prototype counted `freight`'s draws, but `manifests` draws a varying number, so its 200 GB would take 34 minutes on one thread. The ledger would need a second pass. |
| How is a set-up kept? | An image of each node's disk, with the witness on it | Copies of the directories. A copied primary is fenced until `tidemark restore`, which reads every page: 5 core-seconds a GB, for each node. |
| How does the follower get its data? | The primary's files, without the key. It serves once the primary has vouched for it. | A snapshot takes 28 minutes. |
| Where is the primary's disk? | ext4 on an image in memory, mounted with `discard` | Plain files in memory count against its cap, and cannot lose power. The price is in the commits: their p50 is 3 to 7 ms on a busy machine, where the prototype had 0.08. So "the p99 at most doubles" is an easier test here. |
| How do I know a cycle of the cleaner? | From `store_pages_moved` and `store_checkpoints`, which 0.5.0 has too | A new status field would not work for comparisons. |

## How much a fold flatters

The largest body of a return at 1,000 MB, one run each:

| | Real commits, MB | Sorted load and fold, MB |
|---|---:|---:|
| `freight` | 8.8 | 7.9 |
| `manifests` | 25.6 | 24.3 |

That is the tenth that the prototype saw. At 20 GB a body of `freight` has 147 to 149 MB, against the prototype's 1,456 at 200 GB.
The comparison was not finished for `dispatch` and `counters`. Unit tests check that their folds change as many records as the steps do.

## What went wrong

- **The primary sent the fold as steps.** At 10 MB a fold is a few commits, which it still had in memory. Any store of recent patches would do that at any size. So the primary is restarted after the fold.
- **The primary was killed for memory at 50 GB,** while it encoded the shift's delta: 4,240 MiB with a cache of 4,000, where the field case allows 256 more. The run then waited for its follower.
  It now ends at once, and `real-size` allows the primary 1 GiB and prints the excess. The cause in the primary is not traced.
- **"Computing" included waiting for a core.** One follower computed 98% of the time and got 0.8 of its two cores. The table now shows what else ran on them.
- **Appending in several places at once did not speed up the load.** I hoped that the primary would edit them in parallel. With 1, 4 and 16 places it took 260, 226 and 156 MB/s.
  Commits eight times as large, `--seal-interval 1s` and `--replay-pages 1000000` changed nothing.

## The set-up's time

**Every figure from here on is from a busy machine,** with 32 cores and the load average given. Seconds, for `freight`:

| GB | Load average | Load | Ageing | Copy and warm | Fold and restart | Sum | For each GB |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 20 | 35 to 50 | 83 | 9 | 18 | 24 | 134 | 6.7 |
| 10 | over 70 | 57 | 9 | 12 | 25 | 103 | 10.3 |
| 20 | over 70 | 98 | 22 | 17 | 52 | 189 | 9.5 |
| 50 | 100 to 220 | 311 | 43 | 42 | 114 | 510 | 10.2 |

So it grows in proportion. With two minutes in real time, the first row **extrapolates to 24 minutes at 200 GB, against a target of 20.** A quiet machine is unmeasured.
The load is 60% of that. It is bound by the primary's commit stage, which appends on one thread and took 0.9 cores. The driver took under one core in all. The target needs about 315 MB/s, where this had 221.

From kept disks, the set-up before the lead-in took 4 s at 2 GB and 14 s at 10 GB, mostly to copy and sync the follower's image. With the lead-in that **extrapolates to 5.4 minutes,** against 5.
The kept disks need 0.43 to 0.5 times the data, so at 200 GB they need another 100 GB somewhere.

At 200 GB the command asks for 84 GB of memory and 54 GB of disk. The driver had at most 1.7 GB at 50 GB. Its final checks took seconds.

## At 20 GB

Each is one run. Other programs shared the follower's two cores, and took about three quarters of them where that was measured. **So the seconds say little about the product.**
The bytes, the core-seconds and the limits hold. No answer was wrong, and the roots matched. The default TCP was Reno, since this host does not allow Cubic.

### `freight`, a return at load average 35 to 50

At 017c239c, with a lead-in and a hold of 10 s. It took **34.2 s, against the link's 24.5** for 146.6 MB. The cores needed 22.5 s and the disk 7.8.
Read p99 was 9.6 ms, and commit p99 24 against 28 before.

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Reads/s, MB/s | Writes/s, MB/s | Computing, disk, waiting, % | The busiest thread's | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| First bytes | 0.7 | 0.4 | 0.09 | 285, 10.1 | 0, 0.0 | 31, 15, 54 | clients 15, 0, 85 | 2.13 |
| Body received | 26.6 | 45.3 | 1.49 | 537, 25.5 | 104, 34.3 | 93, 2, 5 | apply 82, 2, 16 | 2.69 |
| Body applied | 27.9 | 47.7 | 1.47 | 1072, 22.4 | 112, 28.7 | 96, 4, 0 | apply 75, 11, 14 | 1.18 |
| In step | 34.2 | 38.2 | 0.68 | 333, 4.2 | 162, 7.9 | 72, 17, 10 | apply 63, 21, 16 | 1.20 |

### `freight`, all four parts, at load average 60 to 240

At 10d2ded6, with `--seed 23 --cycle 180 --warm 30 --lead-in 30 --hold 30`.

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Reads/s, MB/s | Writes/s, MB/s | Computing, disk, waiting, % | The busiest thread's | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Return: first bytes | 0.9 | 0.5 | 0.06 | 194, 3.5 | 3, 0.0 | 29, 12, 59 | cold reads 12, 0, 88 | 1.00 |
| Return: body received | 53.4 | 22.5 | 0.55 | 223, 9.0 | 39, 13.8 | 85, 13, 2 | spare 73, 14, 13 | 1.61 |
| Return: body applied | 77.1 | 26.8 | 0.39 | 203, 7.9 | 37, 11.9 | 63, 37, 0 | apply 49, 32, 19 | 1.09 |
| Return: in step | 110.8 | 8.4 | 0.53 | 149, 3.1 | 66, 7.4 | 76, 22, 2 | apply 68, 29, 3 | 1.16 |
| Following | 180.5 | 3.2 | 0.55 | 1604, 10.5 | 70, 4.4 | 74, 10, 16 | apply 61, 11, 28 | 1.19 |
| Cold: serves | 6.0 | 0.0 | 0.54 | 589, 54.0 | 6, 0.1 | 89, 11, 0 | tidemark 83, 10, 6 | 1.06 |
| Cold: body received | 37.0 | 10.2 | 0.77 | 914, 58.0 | 34, 9.2 | 98, 2, 0 | spare 88, 2, 9 | 1.68 |
| Cold: body applied | 49.0 | 18.7 | 0.92 | 647, 29.7 | 65, 19.0 | 99, 1, 0 | spare 93, 3, 4 | 1.46 |
| Cold: in step | 57.3 | 23.4 | 0.68 | 307, 6.6 | 83, 10.6 | 84, 16, 0 | apply 81, 19, 0 | 1.28 |
| Kill: serves | 3.5 | 0.1 | 0.39 | 1322, 102.8 | 9, 0.1 | 55, 43, 1 | tidemark 42, 33, 25 | 1.12 |
| Kill: missed steps applied | 4.6 | 6.6 | 0.72 | 375, 6.2 | 117, 18.7 | 100, 0, 0 | upkeep 89, 0, 11 | 1.18 |
| Kill: in step | 5.7 | 37.7 | 0.84 | 499, 8.2 | 124, 9.0 | 100, 0, 0 | apply 81, 5, 14 | 1.72 |
| Power loss: serves | 3.5 | 0.0 | 0.64 | 1075, 93.4 | 9, 0.1 | 74, 23, 3 | tidemark 71, 16, 13 | 1.31 |
| Power loss: missed steps applied | 5.7 | 19.5 | 0.78 | 928, 52.7 | 117, 14.3 | 83, 18, 0 | upkeep 73, 25, 2 | 1.99 |
| Power loss: in step | 7.0 | 35.3 | 0.95 | 817, 8.7 | 68, 5.1 | 96, 4, 0 | upkeep 82, 7, 11 | 1.97 |

| | Seconds | Limits: link, cores, disk | Read p99, ms | Commit p99, ms |
|---|---:|---:|---:|---:|
| Return | 110.8 | 24.7, 28.1, 10.1 | 117 | 64 |
| Following | | | 24 | 33 |
| Five minutes off | 57.3 | 6.5, 22.0, 20.2 | 28 | 55 |
| Kill | 5.7 | 0.2, 1.6, 3.1 | 16 | 47 |
| Power loss | 7.0 | 0.9, 2.6, 3.7 | 59 | 22 |

The cleaner moved nothing in those 180 s, so the 0.55 cores are not over a cycle. At 2 GB a whole cycle came within a minute, at 0.50 cores.
The primary had 123 MiB beyond its cache. The follower had 133, shared libraries included, so it is close to its cap of 128.

An earlier run, with seed 21 and a hold of 60 s, **failed:** it applied the body in 57 s, and then never stayed under 2 s of lag for a minute.

### `manifests`, at load average 70 to 150

At 10d2ded6. The return took **213 s, against the link's 76.6** for 457.8 MB. The cores needed 57.7 s and the disk 48.7. The primary fell 15 s behind its commits meanwhile.
The run then **failed,** since the lag reached 2.7 s while following. The nodes had 205 and 98 MiB beyond their caches.

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Reads/s, MB/s | Writes/s, MB/s | Computing, disk, waiting, % | The busiest thread's | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Return: first bytes | 1.3 | 0.2 | 0.05 | 152, 3.4 | 2, 0.0 | 40, 4, 56 | clients 20, 0, 80 | 1.43 |
| Return: body received | 127.7 | 29.0 | 0.47 | 244, 10.6 | 54, 15.8 | 84, 3, 13 | apply 68, 3, 29 | 1.54 |
| Return: body applied | 132.1 | 3.2 | 0.26 | 595, 6.9 | 13, 2.5 | 67, 7, 27 | spare 50, 7, 43 | 1.47 |
| Return: in step | 213.5 | 12.9 | 0.67 | 1194, 58.0 | 51, 14.6 | 84, 5, 11 | spare 71, 6, 23 | 1.94 |
| Following | 91.5 | 12.8 | 0.47 | 1553, 11.8 | 77, 5.9 | 68, 18, 15 | apply 48, 21, 31 | 1.51 |

### The others, at 1,000 MB

With the load average about 100, `dispatch` took 80 s against the link's 2.8, and `counters` **did not get in step** within 130 s. Their answers were right. Both need a run on a quiet machine.
