# The figures of 0.1.0

These were taken on the first store, which wrote whole pages, and over a link that ended each TCP connection. None describes
today's code. [A later entry](0.1.0-against-0.2.0.md) compares the two releases, and [the manual](../docs/performance.md) has the present figures.

What they taught:

- The standard case flatters. With little memory a follower wrote 61 MB/s to receive a quarter of one, which led to [patches and segments](stored-pages.md).
- A link that meets no loss hides the congestion control: see [lossy links](lossy-links.md).
- Ships were limited by their relay's one core, and the tree of relays only ever grew deeper: see [copying bodies](copying-bodies.md) and [healing the tree](healing-the-tree.md).
- Commit latency during a catch-up mostly measured a shared disk, and the checkpoint left by feeding a shift flat out. Hence `--lead-in`.
- The lead over other systems depends on the machine, so only runs made in turn on one machine compare well.

## Conditions

[benchmark.md](../docs/internals/benchmark.md) defines the terms and workloads. Unless a row says otherwise, the data is `freight` at
2,000 MB (1,824 MB of keys and values), the primary takes 15,000 commits/s, and every option has its default. Each
command follows `tidemark bench`. No run had a wrong answer.

Figures are single runs, unless several are given, on one virtual machine with 32 AMD EPYC cores, 125 GiB of memory and ext4 on a virtio disk,
which held every node and the driver. [Fleets](#fleets) and one set of catch-ups ran on separate machines. The mark beside a figure
gives its conditions:

| Mark | Commit | The machine |
|---|---|---|
| none, and no commit named | 6ac4716 | Lightly shared: load average 4 to 20, the run included |
| ᶜ | a0c1778 | Busy: load average 50 to 70. Bytes hold; times may be long. |
| ᵉ | 399f863 | Ran nothing else |
| ᶠ | 399f863 | Lightly shared: load average 4 to 15, unless one is given |
| ʳ | 9078ad4 | Ran nothing else |

## Back in step after a shift

The standard case, `catch-up`, beside two other systems with the same workload and link. Tidemark and its
[baseline](#against-the-baseline) ran alternately, with `--hold 15`. The others ran once each, on a shared machine of the same kind.

| System | In step after | Bytes on the link |
|---|---:|---:|
| **Tidemark** ʳ | **3.5 s** (3.51, 3.47, 3.49) | **18.2 MB** (18.1 to 18.2) |
| Valkey 9.1, partial resync through `zstd -3` | 29.0 s | 178 MB |
| PostgreSQL 18.6, streaming through `zstd -3` | 163 s | 1,014 MB |
| Tidemark's baseline, with whole pages | not within 30 s, three times | 186 to 187 MB by then |
| Yardstick | | 149 MB |

The link is the limit: 18 MB take 2.9 s of it, and connecting takes most of the rest.

| During a standard catch-up ʳ | Before | During |
|---|---:|---:|
| The follower's read p99, in those three runs | 1.2, 1.1, 1.0 ms | 0.6, 0.5, 0.4 ms |
| The primary's commit p99, in those three runs | 2.3, 1.0, 2.4 ms | **8.1, 13.5, 7.4 ms** |
| The same with `--lead-in` 25 and 33, and the follower's directory in `/dev/shm` ᵉ | 1.3, 4.3 ms | 1.0, 1.2 ms |
| The follower's directory | 1,965 MB | 2,329 MB at most |

Commits slow down when the follower shares the primary's disk, and during the large checkpoint that feeding a shift flat out
leaves behind. The third row has neither. A catch-up is short, so its p99 also depends on whether a checkpoint falls in it.

With the primary on one 8-core machine, and the driver and follower on another, 2 ms away (`--primary`, `--lead-in 25`,
399f863):

| Seed | In step after, and for 60 s | Bytes | Commit p99 before, during | Read p99 before, during |
|---|---:|---:|---:|---:|
| 91 | 3.55 s | 18.2 MB | 4.4, 6.1 ms | 0.23, 0.26 ms |
| 92 | 3.53 s | 18.2 MB | 7.7, 6.1 ms | 0.37, 0.61 ms |
| 93 | 3.86 s | 18.2 MB | 13.6, 14.3 ms | 1.3, 2.0 ms |

| Other cases | Command | In step after | Bytes | Yardstick |
|---|---|---:|---:|---:|
| Little memory ᵉ | `catch-up --lead-in 20` | 3.5 s | 18.2 MB | 149 MB |
| 20 GB ᶠ | `catch-up --size-mb 20000` | 28 s | 174 MB | 1,577 MB |
| 20 GB, missing as many commits as at 2 GB ᶠ | `catch-up --size-mb 20000 --shifts 0.1` | 6.2 s | 31 MB | 157 MB |
| A week away ᶠ, at a load average of 65 | `catch-up --shifts 28` | 34 s | 206 MB | 4,170 MB |
| An empty follower ᶠ | `seed` | 26 s, at 49.3 Mbit/s | 160 MB | |
| The same, geostationary link ᶜ | `seed --link geostationary` | 140 s, with one dropped link | 169 MB | |

With little memory, each node had `--cache-mb 180`, a tenth of the data. Before the return, another process took the
machine's memory until 0.4 GB was available and the system's cache, which both nodes shared, was 0.6 GB. The follower
peaked at 235 MB and the primary at 274 MB.

At 20 GB the primary had `--cache-mb 2000`, and **the system's cache could hold both nodes' files**. The follower peaked at
605 MB. A whole shift there is ten times the standard change and took eight times as long, with the link full throughout.
A tenth of a shift falls on more pages for its bytes, and its follower wrote over 2 GB in 6 s to the disk that it shared
with the primary. That raised commit p99 from 0.9 to 268 ms, and its own read p99 from 0.31 to 0.80 ms.

### Other shapes of data

`catch-up --workload NAME --size-mb 300 --seed 72` ᶠ. The bytes include what was committed on the way back, so the last
column compares them with a log of those commits too.

| Workload | In step after | Bytes | Yardstick for the shift alone | Of the yardstick for both |
|---|---:|---:|---:|---:|
| `large-values` | 0.7 s | 0.04 MB | 19.5 MB | 0.002 |
| `long-keys` | 1.8 s | 6.3 MB | 52.7 MB | 0.12 |
| `purge` | 3.3 s | 17.4 MB | 17.8 MB | 0.94 |
| `churn` | 8.7 s | 51.8 MB | 48.8 MB | 0.88 |
| `uniform` | 13.4 s | 81.2 MB | 62.2 MB | 0.97 |
| `rewrite` | 13.9 s | 83.3 MB | 79.2 MB | 0.93 |

Where data is new and does not repeat, Tidemark sends about what a log would, and the link sets the time. `churn` changes
60,000 scattered leaves a second, and its follower then stayed in step with a lag p99 of 156 ms. Values that repeat only
about half a megabyte apart are a known loss: one such synthetic set packs to 1.65 times one zstd stream.

## In step

`live --seconds 45` ᶠ, with one follower on a fast link. The paced run was at a load average of 80.

| | Default | `--follower-option=--pace=1s` |
|---|---:|---:|
| Commit to visible, p50 and p99 | 41 ms, 63 ms | 0.67 s, 1.2 s |
| On the link (the yardstick is 5.5 Mbit/s) | 1.87 Mbit/s | 1.16 Mbit/s |
| The follower's processor time | 0.37 cores | 0.16 cores |
| The follower's disk writes | 12.5 MB/s | 11.2 MB/s |
| The follower's peak memory | 522 MB | 539 MB |
| The primary | 0.84 cores, 30 MB/s to disk, 629 MB | |
| Commit latency, p50, p99 and p99.9 | 0.31 ms, 0.74 ms, 5.2 ms | |

With no follower, over ten minutes of checkpoints (`live --followers 0 --seconds 600` ᵉ), commit latency was 0.46 ms at
p50, 1.4 ms at p99, 8.0 ms at p99.9 and 31 ms at worst, and the primary used 0.72 cores. The driver has one connection,
which saves it two hand-offs between threads. Without that saving a short run had a p50 0.2 ms longer, on twice the cores.

Over a whole shift with three followers (`catch-up --paced --followers 3 --link fast`, at a load average of 26 to
55), the primary held its rate. Its directory peaked at 1.30 times the keys and values and its memory at 686 MB, the
followers' memory at 598 MB, and their lag p99 was 0.8 to 0.9 s.

## Commits and reads

All three systems ran one after another at 399f863, on a machine that ran nothing else. Each figure is three runs of
5 s, after 3 s to warm up. Every client waits for its reply.

| Thousands a second | Tidemark | Valkey 9.1 | PostgreSQL 18.6 |
|---|---:|---:|---:|
| Durable commits, 256 clients (`commits --threads 8`) | **231, 190, 221** | 103, 84, 94 | 33, 32, 33 |
| Their p99, ms | 2.0, 2.6, 2.2 | 4.9, 5.8, 5.3 | 78, 80, 77 |
| The same with a follower (`--followers 1`) | **194, 157, 170** | 84, 81, 76 | 30, 31, 30 |
| Their p99, ms | 3.6, 4.4, 3.9 | 6.2, 6.2, 6.7 | 85, 82, 85 |
| Point reads on a follower under load, all data cached (`reads --follower-option=--cache-mb=4000`) | **953, 856, 974** | 366, 377, 343 | 404, 408, 412 |
| The same with the default cache, a quarter of the data (`reads`) | 756, 687, 782 | | |

By the medians, commits are 2.4 times Valkey's, and 2.1 times with a follower. Reads are 2.3 times PostgreSQL's with
everything cached, and 1.85 times with the default cache, where each miss is read and hashed. The commits take the
primary 8 to 10 cores, and the reads take the follower 14 to 16. The read p99 was 0.8 to 1.4 ms, and the follower's lag
p99 106 to 140 ms, with the driver on the other cores.

The lead depends on the machine. On others of the same kind, Valkey has reached 144,000 commits/s, and PostgreSQL
793,000 reads/s with half the data. [journal/point-reads.md](point-reads.md) has the runs for reads.

A lone client (`commits --clients 1 --size-mb 200` ᵉ) waited 0.26, 0.27 and 0.25 ms in three runs. That is 1.26, 1.53
and 1.51 times a bare sync and a round trip in the same run.

Reads grow with the cores. This is `reads --size-mb 500 --follower-option=--cache-mb=128`, with `--threads` and the
follower's `--network-threads` both at N, on a busy machine (399f863, load average about 38):

| N | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---:|---:|---:|---:|---:|---:|
| Thousands a second | 71 | 137 | 229 | 460 | 637 | 879 |
| The follower's cores | 1.2 | 2.2 | 3.7 | 6.6 | 9.6 | 11.6 |

### Against the baseline

The baseline is commit 0f752b9, the first that ran end to end. It and 9078ad4 ran alternately under the same driver,
with `--binary`, `--seed 514` and `--seconds 5`. The machine was of the same kind as the peers', but not the same one.

| Thousands a second | Baseline | Tidemark ʳ |
|---|---:|---:|
| `commits --threads 8` | 129, 127, 134 | 215, 205, 210 |
| The same with `--followers 1` | 90, 88, 71 | 179, 173, 144 |
| `reads` | 51, 49, 44 | 833, 820, 803 |

The commits take nearly twice the cores that the baseline used, and the reads four times. During a catch-up, the baseline's
commit p99 is the lower: 6.4, 6.3 and 5.3 ms.

### How the other systems ran

They took `freight` over loopback TCP, from small C++ drivers that are not in this repository and check no values.
Each had the best driver and settings of the few that were tried.

| | Valkey | PostgreSQL |
|---|---|---|
| Settings | `appendfsync always`, `save ''`, no AOF rewrite, `io-threads 6`. The replica has 12 and no AOF. | `shared_buffers=8GB`, prewarmed, `wal_buffers=64MB`, `wal_compression=zstd`, `wal_sync_method=open_datasync`, no checkpoint during a run. An asynchronous standby. |
| Data | Strings | `kv (key bytea primary key, value bytea)` with `fillfactor=90`, loaded by `COPY FREEZE` |
| A commit | One `MSET` or `DEL`, or both in `MULTI` | Prepared upserts and deletes in one pipelined round trip |
| Commit clients | 256 connections, polled by 4 threads. Each run replays the same commits. | 256 threads sharing 32 connections |
| Read clients | `GET` on 256 connections, polled by 8 threads | A prepared `SELECT` on 64 connections, a thread for each |
| Keys read | Uniform over every eighth key, about as many as Tidemark's | Uniform over all keys |
| Load during reads | 15,000 commits/s | 15,000 offered with `synchronous_commit=off`; it took 9,000 to 12,000 |

For the catch-up, Valkey had a 2 GB backlog and PostgreSQL no checkpoint during the shift. Each stream went through
`zstd -3` and `tidemark bench link`, and was timed until the follower first showed a heartbeat under 2 s old.

### Beside heavy readers

`neighbours --seconds 2` at 399f863. Sixteen clients read 20,000 hot keys on a follower, while sixteen others do
something heavy. The three runs had load averages of 32, 12 and 6.

| The others | Hot reads' p99, ms |
|---|---:|
| None | 0.31, 0.27, 0.27 |
| Scan with `LIMIT 10000` | 1.8, 0.54, 0.54 |
| Pipeline 200 `READ`s of 100 keys | 1.8, 0.32, 0.35 |
| Read a 16 MiB value | 1.5, 0.57, 0.61 |
| Read 100 random keys, once the system has forgotten the file | 0.81, 0.28, 0.30 |

After a scan of everything with `LIMIT 10000`, the hot keys took no page read. With `LIMIT 100` they took 519, 0 and 0.
That count includes the background scrub's reads.

## Beyond memory, and overload

`live --size-mb 20000 --seconds 60` at 733f0a2, on a machine that ran nothing else. Another process held all of its memory
but 2,000 MB, which the primary, the follower, the driver and the system's cache shared, as they did the disk.

| | Primary, `--cache-mb 600` | Follower, `--cache-mb 400` |
|---|---:|---:|
| Commits/s | 14,996 | in step |
| Latency or lag: p50, p99, p99.9 | 1.7, 14, 87 ms | 0.07, 1.09, 1.19 s |
| Peak memory | 727 MB | 468 MB |
| Cores, and MB/s to disk | 2.3, 61 | 1.1, 61 |

The rate holds, but commits wait for cold leaves, so their p99 is far above its usual value. Loading ran at 69 MB/s.

**A catch-up at that size, straight after a peak, can stall commits for seconds.** In `catch-up --size-mb 20000 --shifts 0.1`
ᵉ, with `--cache-mb 1400` on both nodes, 4,700 MB of memory in all and one disk, the follower was in step after 7.3 s and
31 MB. The commit p99 went from 4.9 ms to 3.5 s meanwhile. The primary peaked at 1,610 MB. With `--lead-in 40`, so that
no peak came just before, it was in step after 6.4 s and the p99 went from 2.0 to 41 ms.

Overload slows clients down. `redis-benchmark -c 200 -P 2000 -t set -d 200 -r 1000000000` keeps 400,000 commits on
offer. On a shared machine, a primary with `--cache-mb 64` (bb6cabd) took about 50,000 a second for 30 s and refused
none. Its memory peaked at 145 MB.

## Loading and disk space

Rates count keys and values. `import --size-mb 1000` at 399f863, on a machine that ran nothing else, from and to JSON Lines:

| | Unsorted file | Sorted file | `export` |
|---|---:|---:|---:|
| `freight` | 197 MB/s | 240 MB/s | 320 MB/s |
| `uniform`: random keys | 198 MB/s | 276 MB/s | 324 MB/s |

An unsorted file takes two passes, one to sort it and one to commit it, and the primary's one writer limits the second.

`load` sends ordinary commits, in the workload's own order. These ran at the same commit, on a busy machine and with
`--dir /dev/shm`:

| | Rate | Data file, to keys and values | With the log |
|---|---:|---:|---:|
| `freight`, whose keys mostly ascend | 197 MB/s | 1.08 | 1.19 |
| The same after a week (`--shifts 28`) | | 1.34 | 1.41 |
| `--workload uniform --size-mb 1000` | **27 MB/s** | **1.60** | 1.64 |

Random keys load slowly this way once the tree outgrows the cache, because nearly every key then reads and rewrites a
leaf: that run wrote 30 GB. Use `tidemark import` for them.

The tree itself takes 1.21 times the keys and values after a week of `freight`, and 1.29 for random keys. The rest of the
file is room for one checkpoint's pages. The cache bounds that room, so it counts for less in a larger database, and an
idle node gives it back.

## Other requests and commands

`requests --seconds 10` at 399f863, from one client, on a shared machine with load averages of 41, 14 and 5. Each figure
is the range over those three runs. Times of single requests are each run's median.

| Request | RESP | HTTP |
|---|---:|---:|
| Read 1 key | 0.02 to 0.07 ms | 0.02 to 0.07 ms |
| Read 100 keys | 0.20 to 0.32 ms | |
| Range of 10 keys, in either direction | 0.02 to 0.08 ms | |
| Range of 10,000 cached keys | | 2.4 to 2.8 ms |
| Range of everything, and `REV` | 294 to 369 MB/s, 287 to 360 | |
| A small commit; in RESP, with `IF` or `ID` | 0.18 to 0.37 ms | 0.15 to 0.22 ms |
| Put 1 MiB | 1.8 to 3.6 ms | 3.9 to 6.2 ms |
| Put 16 MiB | 43 to 81 ms | 63 to 110 ms |
| Read 1 MiB | 0.9 to 1.5 ms | 1.5 to 1.9 ms |
| Read 16 MiB | 10 to 15 ms | 17 to 23 ms |
| `DELRANGE` of 13.6 million keys | 0.10 s | |

| Command | |
|---|---:|
| Primary serves after a kill | 0.3 to 0.9 s |
| Follower serves after a kill | 0.4 to 0.7 s |
| Primary serves after a stop | 0.02 to 0.04 s |
| `backup`, to 174 MB | 6.2 to 6.8 s |
| `restore` | 4.8 to 5.0 s |
| `verify` | 3.2 s |
| Nine tenths of the disk given back after that `DELRANGE` | 18 to 19 s |

One scan reads, sends and parses in turn. To go faster, split the range over several connections.

Two programs time the store without a server. Build them by name in a build with `-DTIDEMARK_TESTS=ON`, and give each a new
directory. These runs are at c1b4129, on a machine that ran nothing else.

| Program | Case | Three runs |
|---|---|---:|
| `start_measure` | Opening 1,000 MB with 300,000 commits in its log, after a kill | 1.23, 1.32, 1.26 s |
| | The same with the system's cache empty, as after a power loss | 1.95, 1.79, 2.13 s |
| `library_measure` | The library's durable commits from 1 thread | 6.1, 5.6, 5.8 thousand a second |
| | From 8 threads | 19.2, 17.8, 17.6 |
| | From 64 | 73, 51, 62 |

## Fleets

These ran on separate virtual machines, with `freight` at 1,000 MB and 15,000 commits/s. The primary and the driver had
8 cores each, and each follower one. The machines' network is a tunnel that uses their own cores and has a round trip of a
few milliseconds, and their speeds differ by up to a factor of two. Each column is one run of
`fleet --phase`, thirteen minutes long.

| Followers, and ships among them | 20, 6 | 150, 45 | 999, 300 |
|---|---:|---:|---:|
| Commit | 17799a6 | 17799a6 | dd69784 |
| Depth of the tree: before the faults, after them all | 2, 3 | 3, 6 | 4, 12 |
| All seeded from empty after | 66 s | 102 s | 173 s |
| **Lag**, ships included: p50, p99 | 56, 136 ms | 59, 137 ms | 63, 135 ms |
| The worst follower's longest | 468 ms | 386 ms | 501 ms |
| **Ships return together** after a shift: median, slowest in step | 3.6, 6.2 s | 3.9, 11.3 s | 4.2, 13.3 s |
| Ships that needed a snapshot | 0 | 0 | 0 |
| The others' lag meanwhile: p99 of the worst of three groups, longest | 0.13, 0.37 s | 1.01, 1.59 s | 0.23, 2.12 s |
| Commit p99: with no followers, meanwhile | 3.4, 7.0 ms | 7.5, 5.5 ms | 7.4, 8.4 ms |
| **The primary's** cores: with no followers, with all, while ships return | 0.58, 0.75, 0.86 | 0.63, 0.83, 0.79 | 0.69, 0.86, 0.94 |
| It sends: steady, while ships return | 14.5, 14.5 Mbit/s | 14.5, 14.5 Mbit/s | 14.6, 14.6 Mbit/s |
| Its directory's peak: with no followers, in the whole run | 1,227, 1,401 MB | 1,243, 1,438 MB | 1,258, 1,396 MB |
| **A tenth of the relays lose power**: followers below them | 1 | 54 | 213 |
| Their longest time out of step: depots, ships | none, 3.4 s | 2.4, 3.7 s | 4.1, 7.6 s |
| **The primary is killed**: its start, then the slowest follower in step | 2.6, 0.5 s | 0.7, 0.4 s | 1.4, 5.2 s |
| It loses power: the same | 2.4, 0.7 s | 1.5, 0.5 s | 2.2, 7.4 s |
| A relay's cores: median, most | 0.38, 0.46 | 0.38, 0.52 | 0.40, 0.61 |
| A follower's peak memory | 634 MB | 618 MB | 652 MB |
| Answers checked, and wrong | 2.5 million, 0 | 9.6 million, 0 | 10.7 million, 0 |

What limits the largest fleet:

- **Ships: their relay's one core.** Each ship had a relay to itself, and 99% were in step within 8 s. A delta is 9 to 10 MB,
  or under 2 s of the link. But a relay that falls behind while it encodes puts its own steps first, and then takes up to 9.5 s.
- **A lost relay: the silence that its followers wait out.** Half of the ships that fell out of step were back in 3.4 s. The cut
  reached the 70 relays over 6 s, so the slowest ship moved to one that was lost in its turn, and waited twice.
- **A restarted primary: its clients' backlog,** which arrives at once. After the kill, half of the fleet was in step in 0.2 s,
  and eight followers then fell behind again. After the power loss, a quarter of the fleet did.
- **The tree grows deeper with each fault,** and never shallower. At twelve levels, just after that power loss, lag was 68 ms at
  p50 and 303 ms at p99.

How the runs went:

- The first 23 s had no followers. That is the figure to compare with, and it includes what the load left behind.
- Lag is from 28 s without faults. While the ships were away, nine of the 999 were out of step once, for up to 5.3 s.
- Each ship had a ship's link of its own. They left one by one over 22 s, and the last was away for a shift. The 300 had 284
  different bases.
- The relays were cut off before their power went, so their followers got no reset. The killed primary was down for 5 s.
- The last minutes added a partition of some relays, a second power loss, wiped disks and old copies of data directories.
  No version went back unreported, and every node ended with the primary's root.
- One follower had a core of the driver's machine. Processor time, memory and directory size were sampled on each machine,
  for the Tidemark process alone.

### A thousand followers on one machine

One machine cannot give a thousand processes the full load, so this shows that the tree works at that size, and not its
speed. It is one run at cf51f3f, on a machine that ran nothing else:

    tidemark bench fleet --followers 1000 --returning 300 --size-mb 2 --rate 100 --shifts 0.5 \
      --follower-option=--cache-mb=4 --kill-relays 0.1 --kill-primary --seconds 10 --hold 8

Lag p99 was 0.56 s, limited by every process syncing one disk. The 300 ships were back in step within 1.4 s, with no
snapshot. A relay needed at most 35 MB and 9 threads; an idle one with that cache needs 15 MB and 8. At 399f863, on an overloaded machine, the same command ended with one
root on all 1,001 nodes and no wrong answer in 2.7 million.
