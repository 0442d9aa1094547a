# The figures that 0.5.0 shipped with

This is the page of figures as that release had it, with a few later notes. Nearly all were measured on 0.4.0. [The manual](../docs/performance.md) has the present ones.

[The benchmark](../docs/internals/benchmark.md) defines the terms and workloads, and each command here follows `tidemark bench`. Unless a section says otherwise,
the data is `freight` at 2,000 MB, the primary takes 15,000 commits/s, and all nodes share one virtual machine with 32 AMD EPYC cores, of which a run has eight.
A figure with a range is the median of three runs, and others are single runs. Each section names its commit of 0.4.0.
[The journal](figures-of-0.4.0.md) has the runs, their options, and 0.3.0 beside them.

## Back in step after a shift

The standard case, `catch-up --dir /dev/shm`, at 47b939c5. A follower misses 3.24 million commits, and returns over 50 Mbit/s and 100 ms.

| System | Seconds until in step | MB on the link |
|---|---:|---:|
| Tidemark | 4.0 (3.9 to 4.1) | 18.2 |
| Valkey 9.1, compressed | 28.8 (28.8 to 28.8) | 178 |
| PostgreSQL 18, compressed | 163 | 1,014 |

The link needs 2.9 s for Tidemark's bytes. At a82519a9, the return took 4.4 s (4.4 to 4.5) with 1% loss, and an empty follower (`seed`) took 27.8 s (27.7 to 28.0) and 160 MB.
This case flatters, since every file is in memory. PostgreSQL ran once, beside release 0.1.0: see [the peers' method](../docs/internals/benchmark.md#other-systems).

Where the data is new and does not repeat, Tidemark sends nearly what a compressed log would. At ed86ac46:

| `--workload` | `--size-mb` | Seconds | Bytes over the compressed log's |
|---|---:|---:|---:|
| `documents` | 300 | 2.9 (2.7 to 3.1) | 0.05 |
| `dispatch` | 1,000 | 6.1 (5.9 to 6.3) | 0.14 |
| `counters` | 1,000 | 8.1 (8.0 to 8.3) | 0.60 |
| `churn` | 300 | 10.4 (9.9 to 10.5) | 0.91 |
| `uniform` | 300 | 14.9 (14.7 to 15.6) | 0.94 |

## The field case

A follower with two cores, memory for 4% of the data, a slow disk and a link that loses 1%. In the tables with targets, **bold is a miss**.

| | Target | 12 GB |
|---|---|---:|
| In step after a shift, s | 21 | **22.6** (22.5 to 23.0) |
| MB on the link | 83 | **124** |
| Commit p99, ms: calm | | 3.8 (3.6 to 3.9) |
| During the return | Twice that | **8.7** (8.7 to 9.1) |
| The follower's read p99 while its cache is cold, ms | | 6.4 (6.1 to 7.1) |
| In step after a kill, s | 10 | 3.3 (3.2 to 3.4) |
| After a power loss | 10 | 4.7 (4.6 to 5.3) |
| The follower's cores before it left | 0.6 | 0.54 (0.54 to 0.55) |
| Its lag p99 in the minute after its return, s | | 0.59 (0.59 to 1.69) |
| Its writes, and the primary's, MB/s | | 3.6, 23 |
| Its directory over the keys and values, and the primary's | | 0.29, 0.36 |

The runs at 12 GB are [`field`](../docs/internals/benchmark.md#the-field-case) at 98a0a307, with a follower aged by a sixth of a shift, where the case asks for a whole one.
They were ended before their final check of answers. The restarts, lag and directories are from whole runs at 47b939c5, whose follower took 0.62 to 0.64 cores.
At 40 GB on a busy machine, [single runs](a-depots-return.md) took 1.4 to 2.3 times what the link needs.

The link sets most of the time. After the delta it must carry the commits made meanwhile, as a [blind delta](../docs/internals/fleet.md#blind-deltas). These runs had blind steps instead, with over twice the bytes.

Scattered changes are harder. At 1,000 MB, so with a cache of 40 MB, `dispatch` takes 9.7 s, `counters` **13.6** and `uniform` **55.7**, where the link needs 45, 11 and 51 for a compressed log.
These are [single runs](scattered-changes.md#results) with `--roomy-primary`.

In `crowd` at 12 GB, with a machine for each node (ee2f5931 with e2061e38), the median of ten such ships takes 24.3 s and the slowest **44.2,** against a target of 25. The link needs 16.7 s for the delta, and the slowest ship 13 more to apply it.
Both relays were [killed for memory](the-fleets-tails.md#crowd-at-12000-mb) during that run's hurried shift, and were started again before the return.

### At 200 GB

[One run](at-200-gb.md) with the same caps, while the machine's other cores were busy. Its disks had only 60 GB, and the follower was not aged.
Most of the shift was applied as its net effect, which makes the delta about a tenth smaller. The table is of ee2f5931, unless it names another commit.

| | Target | Measured |
|---|---:|---:|
| In step after a shift, s, where the link needs 242 for the delta | 279 | **538** |
| MB on the link | | 1,694 |
| After a kill, s: serving, in step | 5, 10 | **9.3, 18.7** |
| In step after 207 s switched off | | **Not 233 s later** |
| Cores in step: the follower's, the primary's | 0.6 | **1.3**, 2.4 |
| Lag p99 in step, s | | 0.59 |
| Applying a delta that changes 42 GB of pages, with a kill halfway, s (3bc66ca3) | | 376 |
| In step after half a shift, s, where the link needs 147 (3bc66ca3) | 169 | **411** |
| Commit p99 before that return, and during it, ms | Twice the first | 7.9, **30** |

At this size the follower's staging sets the time, and not the link. After the large delta, both nodes were killed at their caps on memory before the follower was in step.
They recovered under caps of 18 and 9 GB, which the half shift had too.
None of 865,536 checked answers was wrong.

## Fleets

[`convoy --workload voyages`](../docs/internals/benchmark.md#the-convoy) on 129 machines of 8 cores, whose speeds differ by a factor of two: a group of three, 900 relays, 300 one-core ships,
and 300 more at sea with slices. All ships return together. The code is 0b372722 with 39f49185 and e2061e38. **The benchmark failed both returns,** since ships lagged again after 70 s.

| | Target | Calm | The primary and 90 relays lose power |
|---|---|---:|---:|
| A link needs for the delta, s | | 4.2 | 3.7 |
| Ships in step by their own status, s: median, p90, slowest | 6; 10 | 7.8, 9.8, **15.3** | 9.2, 13.6, **over 40** |
| Ships that lagged again after 70 s | None | **1** | **271,** after the lost nodes were started |
| Ships at sea, s: median, slowest | 35; 50 | 15.7, **39.2** | Not recorded |
| Relays out of step | None | **12,** for up to 1.3 s | Not recorded |
| The longest pause in commits, s | 1.5 | 0.34 | About 0.9, by the standbys' versions |

No ship took a snapshot. After the calm return all 1,203 whole nodes had one root, and 79 slices equalled the primary. The other 221 have no valid comparison, since the next load began during the check.
**That check reported 2 wrong answers,** beside 15.9 million reads. The first is a slice that differed from the primary's newest records. The second is unnamed, and is inferred to be another.
In [a small run](the-fleets-tails.md#the-two-reported-wrong-answers), correct slices get the same report under such a load, and none without it.
The second return's answers are unchecked. The last complete check at this size is [of 15da92eb](the-whole-fleet.md), with none of 27 million wrong, and slowest ships of 11.0 and 29.6 s.

On `dispatch`, with 14 relays and six ships on a core each, the slowest takes 20.2 s. That is **2.5 times** what its link needs, against a target of 2.
[The journal](the-fleets-tails.md) shows where the seconds go.

## At sea

[`at-sea --followers 306`](../docs/internals/benchmark.md#at-sea), recorded in b7893da9. Each of 300 ships holds one voyage's slice, over 128 kbit/s and 700 ms.

| | Target | Calm | A fifth of the relays freeze |
|---|---|---:|---:|
| In step after a scaled shift, s: median, slowest | 35; 50 | 14.1, 34.4 | 15.2, 44.7 |
| In step, kbit/s: the mean ship, the busiest | 15, 30 | 10.3, 22.2 | 10.3, 23.7 |
| Bytes over the compressed log's: live, returning | 0.5 | 0.36, 0.21 | 0.36, 0.21 |
| The primary's cores for the slices | 0.2 | 0.14 | 0.20 |

PostgreSQL's logical replication takes 267 kbit/s for a mean voyage, or 39 compressed (`tools/measure-postgres-slice`).

That shift is scaled to 216 s. After six real hours (`urgent`, 0.6.0), the busiest slice takes **35 minutes** and 31 MB, or 1.11 times its link's time.
An [urgent 1%](../docs/slices.md#urgent-data-first) beside it takes 40 s. Forwarded reads meanwhile take 1 s, and 2.3 s at the p99.

At a pace of a minute, an idle ship uses 55 MB a month. Resets every 45 s cost a transfer over 64 kbit/s a fifth more bytes (`tests/net/measure/thin_link.py`).

## Commits and reads

`commits`, on all 32 cores. The first row is five runs at b5d4df4b, and the others are at fb5572c6. One driver takes turns between Tidemark and its peer, and each syncs before it replies.

| | Tidemark | Over its peer's | Target |
|---|---:|---:|---:|
| Commits/s from 256 clients, `--size-mb 300 --threads 8 --valkey 6` | 145,000 (97,000 to 150,000) | **1.57** of Valkey's | 2 |
| A lone client's wait, ms, `--clients 1 --valkey 1` | 0.46 (0.41 to 0.48) | **1.5** of Valkey's | 1.1 |
| Commits/s of a group, `--members 3` | 56,000 (55,000 to 56,000) | **1.77** of etcd's | 2 |

Each reply waits for two syncs in turn: the log's, and the [witness's](../docs/internals/history.md#the-witness). The second has since become dearer on ext4 with no journal, so the first two rows are too good.
On a busy machine a lone client now waits [about twice as long as Valkey's](two-syncs.md).

| At a82519a9 (`live`) and ed86ac46 | Command | |
|---|---|---:|
| Commit p99 at full load | `live` | 5.0 ms (4.7 to 5.4) |
| A nearby follower's lag p99, and its traffic | `live` | 176 ms (176 to 180), 1.5 Mbit/s |
| Point reads/s on a follower under load, using 15 cores | `reads` | 909,000 (754,000 to 955,000) |
| One client reads a key; scans | `requests` | 0.13 ms; 197 MB/s |
| Loading keys that mostly ascend, on 32 cores | `load` | 212 MB/s (196 to 213) |
| Loading random keys | `load --workload uniform --size-mb 1000` | 29 MB/s |
| Importing an unsorted file, on 32 cores | `import --size-mb 1000` | 189 MB/s |
| `backup`, `restore`, `verify` | `requests` | 8.4, 5.5, 1.3 s |

## A group

`takeover --trials 12 --followers 4`, at ed86ac46 with 100 MB:

| The primary | Pause in commits: median, worst | The slowest follower after that |
|---|---:|---:|
| Is killed | 0.83, 0.87 s | 0.43 s |
| Freezes | 0.83, 0.87 s | 0.91 s |
| Makes a switchover | 14, 25 ms | 0.25 s |

## Redis's requests

`tests/server/measure/beside_valkey.py` at c0bf4fc6, with 500,000 values of 100 bytes. Each figure is the median of three alternating runs.

| Thousands a second | Clients x depth | Tidemark | Valkey 9.1 | With `io-threads 6` |
|---|---|---:|---:|---:|
| `GET` | 1 x 1 | 7.9 | 7.8 | 8.2 |
| | 48 x 64 | 3,410 | 873 | 950 |
| `GET` of 1 MiB | 1 x 1 | 1.3 | 1.7 | 1.8 |
| `INCR` of one key | 1 x 1 | 2.0 | 2.8 | 2.8 |
| | 48 x 64 | 718 | 607 | 526 |

Few writers are slower than on Valkey. The lead in reads comes from threads, since a pipelined `GET` takes twice Valkey's processor time.

## An archive

`archive` at c0bf4fc6, twice, on 16 cores. The newest point was at most 10 s old, and deltas took a quarter of the compressed log's room. The slowest restore took 1.35 times
a plain backup's, and commit p99 rose by 4% at most. At 20 GB the age reached 66 s, which counts the first base's transfer.
