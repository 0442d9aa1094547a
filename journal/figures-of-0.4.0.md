# The figures of 0.4.0

The runs behind [the manual's figures](figures-of-0.5.0.md), with 0.3.0 (bd0e122) beside them. Other entries have [the fleet of 1,210](the-whole-fleet.md), [120 GB](at-size.md) and
[the commit path](twice-valkey.md). Each command follows `tidemark bench`. The machine was virtual, with 32 AMD EPYC cores and nothing else to do.
Unless a section says otherwise, four runs went side by side on eight cores each. The links' default TCP was Reno, and Tidemark chose BBR.

## The field case

`field --dir /dev/shm --age 0.1 --follow 0.07 --hold 10 --seconds 50 --restart-gap 10`, at 12,000 MB. That takes 12 minutes, since the follower is aged by a sixth of a shift.
After a whole one [0.3.0 took 31 to 36 s](figures-of-0.3.0.md#the-field-case), so this is the easier case. Runs with one seed went side by side, each with its own driver.

| Commit | Seed | In step, s | MB | Commit p99, ms: calm, meanwhile | Longest read, ms | Lag p99 in the next 50 s | In step after a kill, a power loss, s | Cores | The run |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---|
| 0.3.0 | 9401 | 27.7 | 107.5 | 3.1, 52 | 87 | 0.54 | 26.5, 30.6 | 0.64 | Passed |
| 0.3.0 | 9402 | 28.3 | 107.6 | 3.0, 166 | 72 | 0.47 | 32.9, 22.7 | 0.65 | Passed |
| 0.3.0 | 9407 | 28.5 | 107.6 | 3.0, 6.6 | 79 | 0.44 | 39.1, 26.9 | 0.72 | Passed |
| a82519a9 | 9401 | 47.8 | 150.7 | 3.2, 166 | 4,400 | 2.33 | 4.2, 32.6 | 0.55 | **Failed:** the follower fell out of step, and was later killed |
| a82519a9 | 9402 | 45.3 | 148.0 | 3.2, 11 | 2,690 | 1.76 | 3.6, 32.8 | 0.55 | Passed, with the follower at its cap on memory |
| 168ded72 | 9403 | | | | | | | | **Failed:** the primary was killed while ageing |
| 168ded72 | 9404 | 22.8 | 123.9 | 4.2, 7.9 | 36 | 1.09 | 3.5, 5.3 | 0.56 | Passed |
| 168ded72 | 9405 | 22.8 | 123.7 | 4.2, 5.1 | 42 | 0.62 | 3.2, 5.2 | 0.58 | Passed |
| 168ded72, `--roomy-primary` | 9406 | 23.0 | 125.1 | 4.1, 8.3 | 34 | 0.60 | 3.2, 4.9 | 0.55 | Passed |
| 47b939c5 | 9407 | 23.2 | 124.5 | 3.6, 7.6 | 33 | 0.59 | 3.4, 5.3 | 0.62 | Passed |
| 47b939c5 | 9408 | 22.6 | 123.5 | 3.8, 238 | 31 | 1.69 | 3.2, 4.6 | 0.62 | Passed |
| 47b939c5 | 9409 | 22.9 | 123.8 | 3.7, 187 | 34 | 0.59 | 3.3, 4.7 | 0.64 | Passed |

**The first comparison found a regression.** Each part of the new return had gained in its own runs, at 2 to 5 GB and at 120, and the whole had not been run at the case's own size.
There it took 46 s against 28. A checkpoint started thousands of reads that it did not wait for (6d3522ff), and pending leaves' memory lay beside the cache's (168ded72).
These runs do not tell the two fixes apart. Each killed node ended with code 137, which I take for its cap on memory; the kernel's log was not read.

**The primary's memory.** 47b939c5 keeps less beyond its cache. Up to the end of the return, its three runs peaked at 1,115 to 1,129 MiB under a cap of 1,216, and 0.3.0's at 1,134.

**Commits stalled during a return.** In two of 47b939c5's three runs the longest took 0.27 and 0.37 s, which is enough to set the p99 of 23 s. Two of 0.3.0's three did the same, and none at 168ded72.
The cause was [the spill of the body's target](commits-during-a-catch-up.md#the-stall-of-200-ms-in-the-field-case).

With that mended, 98a0a307 ran three times side by side, with `--seconds 10 --restart-gap 0`. **A time limit ended these runs after the return and its hold, before their final check and verdict.**

| Seed | In step, s | MB | Commit p99, ms: following, the 10 s before the return, meanwhile | Longest commit, read, ms | Cores before leaving |
|---:|---:|---:|---:|---:|---:|
| 9451 | 22.6 | 123.8 | 3.9, 5.0, 8.7 | 33, 31 | 0.54 |
| 9452 | 23.0 | 124.2 | 3.8, 2.1, 9.1 | 35, 41 | 0.55 |
| 9453 | 22.5 | 123.6 | 3.6, 2.4, 8.7 | 41, 37 | 0.54 |

I know of no change that saved the follower's cores, so that may be the machine. The time is [the link's](a-depots-return.md#the-limit-that-remains), which needs 20.7 s for 124 MB.

## Where everything fits in memory

a82519a9 in turns with 0.3.0, with seeds 9411 to 9413. All but `live` had `--dir /dev/shm`, and the catch-ups `--hold 10 --lead-in 10`.

| | 0.3.0 | a82519a9 |
|---|---|---|
| `catch-up`, s; 18.2 MB in each | 4.18, 4.09, 4.11 | 3.97, 4.10, 4.11 |
| Its commit p99, ms: before | 0.55, 0.60, 0.48 | 0.57, 0.56, 0.59 |
| Meanwhile | 0.56, 0.59, 0.58 | 0.78, 0.70, 0.79 |
| `--link lossy-ship`, s | 4.81, 4.62, 4.29 | 4.39, 4.52, 4.36 |
| `seed --hold 5`, s; 160 MB in each | 27.65, 28.08, 27.95 | 28.04, 27.74, 27.77 |
| `live --seconds 35`: commit p99, ms | 5.38, 5.49, 5.43 | 5.01, 5.38, 4.72 |
| Its lag p99, ms | 180, 180, 178 | 176, 180, 176 |

At 47b939c5, `catch-up` took 3.91, 4.10 and 4.01 s with seeds 9414 to 9416, and 0.3.0 beside them 4.19.
Nothing moved but the commits' p99 during a return, which is 0.2 ms worse.

Valkey 9.1.0 took 28.83, 28.80 and 28.81 s with the same seeds, for 177.7, 177.5 and 177.5 MB, counted from its replica's connecting. Beside 0.1.0 it had taken 29.0 s.
The link sets that time, as it does PostgreSQL's, which was not run again.

## Other workloads and requests

At ed86ac46, with no run of 0.3.0 beside them. No answer was wrong.

| `catch-up --hold 5 --dir /dev/shm`, seeds 9422 to 9424 | Seconds | MB |
|---|---|---|
| `documents`, 300 MB | 2.68, 3.08, 2.90 | 7.9, 8.8, 8.6 |
| `dispatch`, 1,000 MB | 6.26, 5.92, 6.08 | 28.8, 29.0, 28.8 |
| `counters`, 1,000 MB | 8.09, 7.97, 8.33 | 37.2 in each |
| `churn`, 300 MB | 9.89, 10.41, 10.51 | 53.7, 55.7, 55.8 |
| `uniform`, 300 MB | 15.57, 14.88, 14.73 | 85.5, 81.4, 81.2 |

| On all 32 cores, seeds 9425 to 9427 | |
|---|---|
| `reads --seconds 4`: thousands a second | 754, 955, 909. The host withheld processor time during the first. |
| Their p99, ms | 2.10, 0.85, 0.83 |
| `load --shifts 1`: MB/s | 196, 212, 213, where [0.2.0 had 246](figures-of-0.3.0.md#loading-and-disk-space) |
| The shift that follows, thousands of commits a second | 344, 391, 414 |
| `import --size-mb 1000`, one run: unsorted, sorted, export, MB/s | 189, 261, 303 to 323 |

`requests --seconds 1`, the three runs of `takeover` and the load of `uniform` ran once, side by side, with seed 9428. All but the first had `--dir /dev/shm`.
That load left a directory of 2.31 times its keys and values. One client's scan made 197 MB/s on those eight cores, where 0.2.0 made 342 alone on 32. I did not find out which is the cause.

## A crowd

`crowd --dir /dev/shm --seconds 20 --lead-in 20 --hold 20`, on all 32 cores, one run each. 0.3.0's [slowest ship took 66 s](figures-of-0.3.0.md#a-crowd-in-the-field-case) at 12,000 MB.

| Commit | Seed | MB | In step, s: first, median, slowest | The link needs for the body | The run |
|---|---:|---:|---:|---:|---|
| ed86ac46 | 9421 | 4,000 | 9.9, 11.0, 14.5 | 6.0 | Passed, with one body encoded and both relays in step |
| b194ee81 | 9431 | 12,000 | | | **Failed:** the primary was killed 16 s into the shift |
| 801da98a | 9431 | 12,000 | | | Stopped by me two minutes into the shift. The primary lived, but peaked at 1,208 MiB under its cap of 1,216. |

## At sea

`at-sea --followers 306 --seconds 20 --lead-in 20 --dir /dev/shm --follower-option=--cache-mb=1500 --primary-option=--cache-mb=4000`, of release 0.4.0:
300 ships on `0.128/700,loss:0.5,queue:1000`, with six relays. One run each, side by side on the one machine, with seeds 5101 and 5102.

| | Target | Measured | With `--kill-relays 0.2` |
|---|---:|---:|---:|
| Return: median, p90 | | 14.1, 18.3 s | 15.2, 24.4 s |
| The slowest | 35 s; 50 with relays lost | 34.4 s | 44.7 s |
| Mean ship in step | 15 kbit/s | 10.3 | 10.3 |
| Busiest ship in step | 30 kbit/s | 22.2 | 23.7 |
| Lag in step: p99, most | 15 s | 11.3, 12.9 s | 11.3, 13.1 s |
| Bytes over the compressed log's: live, on return | 0.5 | 0.36, 0.21 | 0.36, 0.21 |
| The primary's cores for the slices | 0.2 | 0.14 | 0.20 |
| Relays out of step | 0 | 0 | 0 |

The slowest ship has the busiest voyage, and was away longest. Its link needs 23.6 s for the delta's 0.38 MB, so one lost handshake would take it past 35 s.
PostgreSQL's logical replication with a row filter takes 803 kbit/s for that voyage, and 267 for a mean one ([journal](at-sea.md#postgresql)).

### Paces and many slices

One run each of `tests/net/measure/slices_at_load.py`, at 15,000 commits/s over loopback. `paces` had 150 MB, on a busy machine.

| IP kbit/s at a pace of | 0 | 1 s | 2 s | 5 s | 10 s | 11 s | 30 s | 1 min | 2 min |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| The busiest slice | 81.4 | 47.4 | 29.4 | 19.8 | 15.4 | 15.4 | 12.3 | 10.6 | 9.4 |
| The whole database | 1,866 | 1,369 | 1,204 | 1,004 | 876 | 875 | 876 | 646 | 640 |

| Case | Result |
|---|---|
| `regions`: the three busiest slices under `tidemark followers`, on one core | 0.03 cores, 145 MB of memory and 28 MB of disk in all; a lag of 10.3 s at most |
| `many`, at 500 MB: 2,000 slices of 256 ranges, each with a follower at a pace of 10 s | All in step 27 s after the first was defined. They cost the primary 0.27 cores, and each of six relays 0.29. The lag's p99 is 15.8 s, and its maximum 16.7. |

### Thin links

`tests/net/measure/thin_link.py` counts IP bytes both ways, here on a busy machine. The link is that of a ship at sea, but for
transfers, which have 64 kbit/s, 1,500 ms, 1% loss and a reset every 45 s. Every run is given.

| | Takes |
|---|---:|
| Idle, at a pace of a minute | 55 MB a month |
| Refused, or dialling an address that does not answer, at that pace | 27 or 90 MB a month for each address |
| Using the link again after 70 s without packets | 3.2 s |
| Leaving a relay that has lost power, at a pace of 10 s | 10.5 s |
| A transfer of 1 MB behind a queue of 50 ms | 1.20 and 1.23 times its size |
| The same, with each end killed once | 1.33, 1.36 and 1.38 times; 1.28 behind a queue of 1 s |
| 3 MB behind the short queue, with each end killed once | 1.28 and 1.28 times |

## Redis's requests

From `tests/server/measure/beside_valkey.py` at c0bf4fc6: 500,000 values of 100 bytes and 100 of 1 MiB, with eight client processes.
Valkey 9.1 syncs before each reply, and runs as it comes and with `io-threads 6`. Each figure is the median of three alternating runs. The reads
had 16 cores, while the other 16 loaded another database.

| Thousands a second | Clients x depth | Tidemark | Valkey | With threads |
|---|---|---:|---:|---:|
| `GET` | 1 x 1 | 7.9 | 7.8 | 8.2 |
| | 48 x 1 | 242 | 59 | 187 |
| | 48 x 64 | 3,410 | 873 | 950 |
| `MGET` of 10 | 48 x 64 | 412 | 158 | 194 |
| `SCAN 0` | 48 x 64 | 1,040 | 632 | 618 |
| `GET` of 1 MiB | 1 x 1 | 1.3 | 1.7 | 1.8 |
| | 48 x 1 | 6.6 | 2.8 | 6.5 |
| `GETRANGE` in 1 MiB | 48 x 64 | 1,830 | 1,010 | 1,270 |
| `INCR` of one key | 1 x 1 | 2.0 | 2.8 | 2.8 |
| | 16 x 1 | 15.6 | 21.6 | 13.1 |
| | 48 x 1 | 36.9 | 40.8 | 37.7 |
| | 48 x 64 | 718 | 607 | 526 |
| `APPEND` to 1 MiB | 1 x 1 | 1.9 | 3.1 | 2.8 |
| | 48 x 1 | 29.8 | 41.8 | 39.8 |

Other small writes from 48 clients run at 0.93 to 1.05 of Valkey's rate. Few writers are slower, since each reply waits for a sync of the log and one of the witness.
The lead in reads comes from threads: a pipelined `GET` takes 2.1 µs of processor time, and Valkey's 1.1.

## An archive

From `archive --seconds 40` at c0bf4fc6, and `--seconds 50` at 20 GB, each on 16 cores. Runs this short take no second base.

| | 2 GB in memory, two runs | 20 GB on disk, one run |
|---|---:|---:|
| The newest point's greatest age, s | 10.0, 10.0 | 66, counting the time that the first base took |
| Deltas over the compressed log | 0.25, 0.25 | 0.27 |
| The longest chain's restore over a plain backup's | 1.35, 1.24 | 0.91 |
| Commit p99 before, with and after the archive's deltas, ms | 0.53, 0.56, 0.53; 0.54, 0.50, 0.47 | 6.8, 2.0, 1.8 |
