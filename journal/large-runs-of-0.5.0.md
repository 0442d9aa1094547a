# The large runs of 0.5.0

All ran on one machine of 32 cores, beside other work, at a load average of 80 to 220. So they judge memory, answers and getting in step, and **their times mean little.**
Disks were images on a tmpfs. Each line is one run. "Beside" is a node's anonymous memory less its `--cache-mb`, at its highest sample, in MiB.

The builds were **A,** 2eea1543; **B,** 1376a59b with [the relay's fix](a-relays-memory.md); and **C,** 6a05bda1 with that fix, which landed as 674bda92. None is the final code.

## A hundred return from different versions

`tests/faults/large/a_hundred_return_from_different_versions.py`: 1,224 MB of values of 2 to 500 kB, and a primary with a cache of 128 MiB and 512 beside. Two relays and 100 followers have 32 and 128.
The followers are reflink copies of one follower on XFS, each taken at another version, so none has an aged file of its own. About 3,700 of 56,000 keys changed while they were away.
Each is a copy, and so refuses reads until it has heard from the primary.

| Build and settings | Result | Beside: primary, relay, ship |
|---|---|---|
| A, `FOLLOWERS=6 KEYS=2000 PLANT=1 HOLD=3 ROOM_GB=3` | A trial of the checker. It found the **planted** commit, in 6 reads. | |
| A, `ROOM_GB=16`, with scrubs | None of 161,268 values was wrong, and nobody was killed. All were in step under load within 113 s, with one root. | 99, 60, 53 |
| C, `DIRECT=1 SEED=2`, without scrubs | The same, of 162,420 values and within 76 s | 143, 33, 25 |

The first full run's last scan took six minutes. A hundred scrubs shared its one disk, so the script now turns them off.

## `bench crowd`

Each had `--rate 4000`. The first two had `--hold 20 --lead-in 20 --give-up 300`.

| Build and settings | Result | Most memory and cap, MiB |
|---|---|---|
| A, `--size-mb 3000`: two relays, ten ships | None of 397,124 answers was wrong. All were in step within 32 s. | Primary 382 of 496, relay 190 of 248 |
| B, `--size-mb 12000 --followers 4 --returning 2 --shifts 0.15` | None of 175,496 was wrong. Both ships were in step within 30 s. | Primary 1,091 of 1,216, relay 483 and ship 525 of 608 |
| A with more logging, `--size-mb 1500 --followers 2 --returning 1 --disk-iops 1500` | Stopped by hand, once it had shown the dropped link below | |

Thirteen disks of 12,000 MB did not fit, so the run that lost both relays was repeated with two ships for ten, and a seventh of its shift.

**Relays dropped a sound link.** In the first run's hurried shift both left the primary about every 10 s, with "it has newer versions and sends none", and rejoined at once. With a log line at each refusal
in `Feed::send_next`, none came in the 4 s before such a drop. I infer that one step took that long to encode, while heartbeats named newer versions. A pending weighing sends no `Waiting` either. Neither was fixed here.

## A convoy with slices and power losses

Build A: `bench convoy --workload voyages --size-mb 100 --rate 1000 --members 3 --followers 24 --returning 14 --at-sea 24 --kill-relays 0.3 --kill-primary --shifts 0.4 --hold 30 --give-up 240`,
with caches of 64 MiB, and 256 for the primary. That is 51 nodes. The primary and three of ten relays were frozen during the return, and later killed and started. No disk lost unsynced writes.

None of 566,893 answers was wrong. The 27 whole copies had one root, and the 24 slices were compared record by record. All ships were in step within 37 s, without a snapshot. The other relays were out of step for up to 2.4 s.

## Memory in a burst

`tests/faults/large/a_burst_with_ships_behind.py`, or a copy that also prints the relay's counters. It compares roots, and no answers.
**Small** is `CACHE=64 KEYS=120000 NOISE=800 ON_RELAY=1`, and **crowded** adds `SHIPS=12 SPOOL=16`, as `a_late_relay_is_killed_in_a_burst.py` does.

| Build and settings | Result | Beside: primary, relay |
|---|---|---|
| A, with its files on a tmpfs | The relay was killed by the rig: 91 MiB of those files counted against its cap. | |
| A | **The relay was killed,** with 381 MiB of its own under a cap of 384. I then stopped the run. | 185, 124 |
| A, with a roomy cap on the relay | All reached one root. | 179, 114 |
| B, `NOISE=600`, with a roomy cap | The same | 188, 63 |
| C, `NOISE=600 SPOOL=64` | Nobody was killed. I stopped it before the last catch-up, since the tmpfs was nearly full. | 315, 74 |
| C, crowded, twice | **The relay was killed** both times. | 86, 110 and 76, 119 |
| C, crowded, with a roomy cap, twice | My own counters' code ended the first. The second ran under heaptrack until all ships had left. | 111, 263 |
| C, small, `SHIPS=2` | **The relay was killed,** with only two ships and the usual room for spools. | 100, 122 |
| C, small, `SHIPS=2 RATE=5`, which is the control | Nobody was killed or behind, but **the verdict was wrong, for two roots.** | 58, 26 |

**So the fix is partial.** It takes nothing from a cache of 64 MiB, and such a relay is still killed. At the heap's peak in the crowded case, heaptrack found 58 MiB of packed chunks and steps, about 65 in some 500 TLS
connections, and about 45 in the relay's own inbox. The connections fit the calls of silent ships, which their proxies accept and do not forward. Chunks have a primary's budget on a relay too. The case of two ships was not profiled.

The control compared roots within a moment of the primary's restart, since nobody was behind. I infer that the primary had yet to seal a version, and so had no root to show. The roots were not printed, and that was not confirmed.
The script should wait for that seal.

## A cold follower

**It did not show.** Each run was `bench field --away kill --paced --shifts 0.064 --hold 30 --restart-gap 0 --roomy-primary --disk-iops 300`, with a tenth of the usual rate or less, to match the disk. The follower was off for 207 s.

| Build and settings | Result |
|---|---|
| A, `--size-mb 3000 --rate 1500 --disk-mb-s 12` | In step after 22 s, and it stayed. None of 73,389 answers was wrong. |
| C, the same with `--disk-mb-s 4 --memory-percent 0.5` | After 61 s, and it stayed. None of 69,259 was wrong. |
| A, `--workload uniform --size-mb 1500 --rate 1000` | Stopped by hand after over four minutes of loading, before any follower had started |

That says nothing of 200 GB.
