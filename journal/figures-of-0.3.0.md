# The figures of 0.2.0 and 0.3.0

This is the page of figures as release 0.3.0 had it, so "this release" means that one. [The manual](../docs/performance.md) has the present figures.

## Conditions

[benchmark.md](../docs/internals/benchmark.md) defines the terms and workloads. Each command follows `tidemark bench`. Unless a section says otherwise:

- The data is `freight` at 2,000 MB (1,824 MB of keys and values), the primary takes 15,000 commits/s, and every option has its default.
- Figures marked † are from commit e1b1c64, with the default seed. The others are from 62e5c7d, of release 0.2.0, which did not yet sync the
  [witness](../docs/internals/history.md#the-witness) before each reply. So their commit rates are too high for this release, and their commit latencies too low.
- They were taken on one virtual machine with 32 AMD EPYC cores that ran nothing else. Every node and the
  driver shared it and its disk. No answer was wrong.
- A figure with a range is the median of three runs. Others are single runs.

The journal compares [0.3.0 with 0.2.0](0.2.0-against-0.3.0.md) and [that with 0.1.0](0.1.0-against-0.2.0.md), losses included.

## The field case

A follower with little memory, a slow disk and a lossy link: [`field --dir /dev/shm`](../docs/internals/benchmark.md#the-field-case), so the disks' images lay in memory
and only their limits made them slow. Each column is one run, on its own virtual machine with 8 cores and Cubic as the default.
Their hosts are shared, so the same work takes different processor time. The second run was stopped during its restarts, before the check of its answers. The third used
`--age 0.25 --follow 0.75`. No answer was wrong in the first or the third.

| 12,000 MB | Target | Seed 612 | 613 | 611 |
|---|---:|---:|---:|---:|
| Processor time that the host took away | | 1.3% | 0.4% | 5.3% |
| **Following:** lag p99, s | 0.6 | 0.52 | 0.50 | 0.54 |
| The follower's cores | 0.5 | 0.86 | 0.77 | 1.01 |
| Its writes: MB/s, and a second | 6 | 7.0, 62 | 7.0, 61 | 7.2, 63 |
| Its reads a second | | 1,810 | 1,820 | 1,920 |
| The primary's writes, MB/s: pages, and the log with the rest | 8 | 3.8, 18 | 3.8, 22 | 3.8, 10 |
| The longest commit, ms: following, and during the return | 100 | 16, 64 | 20, 15 | 25, 36 |
| **Back in step after a shift,** s | 25 | **30.8** | **32.9** | **35.8** |
| MB on the link | 107 | 107.8 | 108.2 | 108.8 |
| The follower's read p99 meanwhile: ms, and over its usual one | 2 | 7.3, 1.3 | 6.3, 1.3 | 8.5, 1.2 |
| Lag p99 in the first minute in step, and in the second, s | 0.6 | 0.81, 0.54 | 0.91, 0.54 | 0.75, 0.56 |
| **Serves** after a kill, and a power loss, s: the follower | 5 | 3.8, 4.1 | 5.8, 4.3 | 3.2, 3.8 |
| The primary | 5 | 5.0, 2.4 | | 3.7, 6.7 |
| The follower is in step after each, s | | 53, 38 | 47 | 52, 42 |
| **The follower's directory** over its keys and values: at the end, and its peak during the return | 0.4 | 0.34, 0.36 | | 0.34, 0.36 |

The link needs 18 s for those bytes, and a compressed log would be 937 MB. The first half of the delta is many pages and few bytes, and waits for the processor at both ends. Then the
commits made meanwhile wait for the follower's disk. About one read in a thousand still waits 30 to 60 ms during the return. The [journal](the-field-return.md#an-aged-file) has the breakdown.

Other cases, one run each, with `--restart-gap 0`. No answer was wrong.

| Case | Result |
|---|---|
| Back after a week: `--size-mb 1000 --shifts 28` | 19.7 s and 104 MB, where a compressed log is 2,041 MB. The follower peaks at 0.60 times the keys and values and ends at 0.38, and the primary ends at 0.39. The longest commit during the return took 193 ms. |
| Random overwrites that do not compress, at 2,000 MB with the default cache of 1,536 MiB and `--follow 2.5`. This run, with restarts, is of 1142cbe on a busy machine. | The follower writes 19 MB/s, with a lag p99 of 0.69 s, and ends at 1.42. The primary ends at 1.48. |
| The same with `--cache-mb=512` on both | 21 MB/s and 0.63 s. They end at 1.40 and 1.39. |

## At larger sizes

One run each of [`returns`](../docs/internals/benchmark.md#on-your-own-machines), with the field case's caps on memory, cores and disk, and 256 MiB more for the primary's commit IDs. The link was
`lossy-ship` as a TCP relay, which flatters. The load, the seeding and the shift used earlier builds and larger caches. Both nodes then started with empty caches, and
each kill also emptied the system's cache.

- **60,000 MB, on disk:** two virtual machines with 8 cores. The follower had been seeded by snapshot, and was put back from a copy of that. Few of its reads were answered during the return.
- **120,000 MB, with the follower's directory in memory,** behind the same limits: one machine with 32 cores that other work overloaded. The follower began as a copy of the primary's directory.

| | 60,000 MB | 120,000 MB | 200 GB, extrapolated |
|---|---:|---:|---:|
| Keys and values, GB | 54.7 | 109.3 | |
| **Back in step after a shift,** s | **154** | **431** | 510 to 720 |
| MB on the link, and the seconds that it needs | 531, 85 | 1,074, 172 | 1,800, 290 |
| Commits meanwhile, s: p99, and the longest | 0.49, 1.1 | 1.1, 1.4 | |
| **Following,** the next 100 s: lag p99, s | 0.40 | 0.75 | |
| The follower's cores | 1.3 | 1.4 | 1.5 |
| Its writes in MB/s, and its reads a second | 10.1, 1,800 | 10.3, 2,000 | 11, 2,200 |
| The primary's pages, MB/s | 8.9 | 9.5 | 10 |
| **Serves** after a kill, s: the follower | 5.8, 5.1 | 7.4 | 7 to 10 |
| The primary | 3.9, 4.6 | 8.9 | 6 to 15 |
| The follower is in step after its kill, s | 114, 124 | 190 | 300 to 400 |
| Peak memory and its cap, MiB: the follower | 2,490, 2,528 | 4,804, 4,928 | |
| The primary | 4,947, 5,312 | 9,625, 10,112 | |
| Directory over the keys and values: the follower, and the primary | 0.29, 0.34 | 0.29, 0.34 | |
| **`verify`** of the follower, on its two cores and slow disk: s, and MiB of memory | 177, 21 | 353, 25 | 590, 30 |
| Of the primary, on 8 threads | 53, 265 | 125, 281 | 210, 300 |
| `backup` of the primary, s, to 4.95 GB | 299 | | 1,000 |
| `restore` of that into memory: s, and MiB | 206, 171 | | 690 |

Both nodes ended with the same root and were sound, and no answer was wrong.

**A follower misses the 5 s.** The load replaces about 20,000 pages a second, and replaying one takes a read, so that disk allows 0.7 s of log. With the default
[`--replay-pages`](../docs/commands.md#servers) its checkpoints already follow each other almost without a pause, which accounts for about half a core and 4 MB/s. The
[journal](at-size.md#the-followers-restart) has other settings. A kill while its disk is saturated can take longer, and its lag can pass 2 s again while either node's cache is still filling.

The return at 120,000 MB took 2.8 times as long for twice the data, and the primary's restart twice as long. The run cannot tell the size's share in that from the busy machine's.
Nor do the commits during a return tell its cost from that of the primary's empty cache.

## Links

Three runs each, with seeds 7021 to 7023, on virtual machines with 8 cores and Cubic as the default. The links carried packets. Tidemark chooses BBR;
the Reno columns have `--primary-option=--congestion-control=reno`, which [spreads the link](../docs/internals/links.md#lossy-links) as on a host without BBR.

| In step after, by `catch-up --hold 20 --lead-in 10 --link` | BBR | Reno |
|---|---:|---:|
| `ship` | 4.10 s (4.06 to 4.11) | 4.15 s (4.12 to 4.27) |
| `lossy-ship`, which loses 1% each way | 4.53 s (4.47 to 5.01) | 4.69 s (4.48 to 5.17) |
| `ship,burst:50/0.3/15` | 4.51 s (4.34 to 4.64) | 4.47 s (4.39 to 4.62) |

`live --link lossy-ship` lengthens the route and begins to lose packets after the follower has connected. Lag p99 was 0.41 s (0.40 to 0.43) with BBR,
and 0.41 s (0.37 to 0.41) with Reno.

The snapshot of `seed --link geostationary --size-mb 1000 --rate 1000` filled 89% of that link in each run. Headers leave 96.5%.

### Narrow links

`ninja -C build link_measure` makes a program that sends bytes over one fleet link, as in `build/link_measure 2/100,loss:2 reno 5 0`. A stall is the
time between two messages of 50 kB.

| Link | MB | BBR | Its longest stall | Reno | Its longest stall |
|---|---:|---:|---:|---:|---:|
| `5/100,loss:1` | 10 | 17.5 s | 0.3 to 0.5 s | 17.7 to 18.0 s | 0.3 to 0.5 s |
| `2/100,loss:2` | 5 | 22.3 to 22.7 s | 0.5 to 0.6 s | 22.3 to 22.7 s | 0.8 to 1.3 s |
| `0.5/100,loss:2` | 1.5 | 26.1 to 27.0 s | 1.1 to 1.2 s | 31.8 to 32.2 s | 2.3 to 2.7 s |

### Slow, dead and flapping ships

An empty depot loads 300 MB that does not compress over loopback, from a primary that has just started. The ships are empty too, and are
slowed with `--max-rate`. The four start 3 s apart, with a commit after each.

| The depot is | It has loaded after |
|---|---:|
| Alone, in nine runs | 0.76 to 0.82 s |
| Started with a ship at 1 Mbit/s | 0.71 to 0.82 s |
| Behind four ships at 8 Mbit/s | 0.64 to 0.71 s |
| Behind four that were then killed | 0.69 to 0.71 s |

With a disk of twice its data and a ship loading at 1 Mbit/s, a primary took 408,900 small commits and refused none, in one run.

A ship that needed a transfer of about 120 MB got it in contacts of 15 MB. Between them, both nodes restarted and a key changed in every leaf, or in a quarter of them. It took
8 contacts and 117 MB in each of three runs, of which one was a delta.

## Back in step after a shift

The standard case, `catch-up --hold 3 --lead-in 10`, beside [two other systems](#other-systems) with the same workload. In this section and the
next four, three runs have the seeds 9150 to 9152, single runs have 9153, and the default cache is 1,536 MiB.

| System | In step after | Bytes on the link |
|---|---:|---:|
| **Tidemark** † | **4.2 s** (3.90 to 4.24) | **18.2 MB** (18.1 to 18.2) |
| The same with `--cache-mb 512` on both nodes | 4.2 s (4.15 to 4.22) | 18.2 MB (18.16 to 18.18) |
| Valkey 9.1, partial resync through `zstd -3` | 29.0 s | 178 MB |
| PostgreSQL 18.6, streaming through `zstd -3` | 163 s | 1,014 MB |
| Yardstick | | 149 MB |

The link needs 2.9 s for those bytes, before connecting and TCP's slow start. This case flatters: the system's cache holds every file, the disk is
fast, and the link has no random loss.

| | Before | During the catch-up |
|---|---:|---:|
| The follower's read p99, ms † | 0.52 (0.46 to 0.72) | 0.55 (0.50 to 0.62) |
| The primary's commit p99, ms | 1.3 (1.2 to 2.5) | 1.9 (1.2 to 1.9) |
| The follower's directory, MB | 405 (400 to 406) | at most 482 (476 to 484) |

| Other cases, with `--hold 5` | In step after | Bytes | Yardstick, with the commits made meanwhile |
|---|---:|---:|---:|
| `seed`: an empty follower | 27.8 s | 160 MB | |
| `catch-up --workload churn --size-mb 300` | 11.2 s | 56 MB | 63 MB |
| `catch-up --workload uniform --size-mb 300` | 14.9 s | 81 MB | 87 MB |

Where data is new and does not repeat, Tidemark sends about what a log would, and the link sets the time. Values that repeat only
about half a megabyte apart are a known loss: one such synthetic set packs to 1.65 times one zstd stream.

## In step

`live --seconds 25`, with one follower on a fast link. The link carried 1.5 Mbit/s in each run, where the yardstick is 5.5.

| | The primary | The follower |
|---|---:|---:|
| Commit latency or lag, p50, ms † | 1.19 (1.14 to 1.21) | 109 (108 to 110) |
| The same, p99 † | 4.0 (3.9 to 4.3) | 175 (173 to 176) |
| Cores † | 1.38 (1.37 to 1.39) | 0.19 (0.19 to 0.20) |
| Disk writes, MB/s † | 24.5 (23.2 to 24.8) | 1.0 |
| Peak memory, MB | 1,663 (1,662 to 1,668) | 469 (460 to 471) |
| The same with `--cache-mb 512` | 624 | 473 |

At this load the primary seals a version every 120 ms, which is most of the lag. `--seal-interval 40ms` shortens it, for more of the follower's time.

A run this short, on freshly loaded data, leaves the cleaner little to do. [The field case](#the-field-case) follows for a whole shift.

## Commits and reads

256 clients each wait for their reply, for `--seconds 5` after 3 s to warm up. The [other systems](#other-systems) ran on another machine of the
same kind, and such machines differ, so the ratios are rough.

| Thousands a second | Tidemark | Its p99, ms | Its cores | Valkey 9.1 | PostgreSQL 18.6 |
|---|---:|---:|---:|---:|---:|
| Durable commits: `commits --threads 8` † | **120** (118 to 126) | 3.5 (3.2 to 3.6) | 6 | 94 (84 to 103) | 33 (32 to 33) |
| A group of three on that machine: `commits --members 3 --size-mb 100` † | 47 (46 to 52) | 8.5 (7.9 to 9.2) | 2.4 | | |
| A single primary with `--followers 1`, in 0.2.0 | 154 | 4.0 | 9 | 81 (76 to 84) | 30 (30 to 31) |
| Point reads on a follower under load: `reads` | **911** (842 to 980) | 0.88 (0.80 to 0.89) | 15 to 16 | | |
| The same with `--cache-mb 512` | 722 (640 to 770) | 0.84 (0.77 to 1.11) | 17 to 18 | | |
| The same with all data cached: `--follower-option=--cache-mb=4000` | **991** | 0.85 | 15 | 366 (343 to 377) | 408 (404 to 412) |

A read that misses the cache unpacks and hashes a page. The follower's lag p99 during the reads was 0.23 to 0.29 s.

Valkey's commit p99 is 5.3 ms, and 6.2 with a replica. PostgreSQL's is 78 and 85 ms. On other machines Valkey has reached 144,000 commits/s, and
PostgreSQL 793,000 reads/s with half the data. [journal/point-reads.md](point-reads.md) has the runs for reads.

A lone client (`commits --clients 1 --size-mb 200 --seconds 3`) waited 0.58 ms (0.55 to 0.65) at the median †. That is three times a bare sync and a round trip in the same run, since the witness is synced too.

## Loading and disk space

Rates count keys and values. `load` commits over one pipelined connection.

| | The default cache | `--cache-mb 512` |
|---|---:|---:|
| `load --shifts 1`: ordinary commits, whose keys mostly ascend, MB/s | 246 (238 to 252) | 218 (216 to 249) |
| The primary's directory then, log included, over the keys and values | 0.41 (0.41 to 0.42) | 0.38 (0.36 to 0.39) |
| The shift that follows, thousands of commits a second | 391 (374 to 402) | 359 (331 to 364) |
| The directory after it | 0.46 (0.46 to 0.48) | 0.43 (0.42 to 0.44) |
| Random keys: `load --workload uniform --size-mb 1000 --shifts 0 --dir /dev/shm`, MB/s | 33 (32 to 38) | 15 (14 to 15) |
| The directory just after it | 2.3 (2.27 to 2.44) | 1.6 (1.43 to 1.63) |
| `import --size-mb 1000`: an unsorted file of JSON Lines, MB/s | 210 | |
| A sorted one | 270 | |
| `export` of each | 369, 349 | |

An unsorted file takes two passes, one to sort it and one to commit it. **Random keys load slowly as ordinary commits,** above all once the tree outgrows
the cache, because nearly every key then reads and rewrites a leaf. Use `tidemark import` for them.

## Other requests and commands

`requests --seconds 1`, from one client. Times of single requests are medians.

| Request | RESP | HTTP |
|---|---:|---:|
| Read 1 key | 0.11 ms | 0.13 ms |
| Read 100 keys | 0.31 ms | |
| Range of 10 keys, and `REV` | 0.11, 0.11 ms | |
| Range of 10,000 cached keys | | 3.6 ms |
| Range of everything, and `REV` | 342, 368 MB/s | |
| A small commit; in RESP, with `IF` and with `ID` | 0.27, 0.28 ms | 0.31 ms |
| Put 1 MiB, and 16 MiB | 1.5, 39 ms | 4.5, 43 ms |
| Read 1 MiB, and 16 MiB | 0.68, 10 ms | 1.2, 18 ms |
| `DELRANGE` of 13.6 million keys | 0.11 s | |

| Command | |
|---|---:|
| Primary serves after a kill, and after a stop | 0.42, 0.12 s |
| Follower serves after a kill | 0.26 s |
| `backup`, to 172 MB | 5.9 s |
| `restore`, and `verify` | 4.4, 1.1 s |
| Nine tenths of the disk given back after that `DELRANGE` | 58 s |

A restart takes longer the more log there is since the last checkpoint. One scan reads, sends and parses in turn; to go faster, split the range over
several connections.

`python3 -m server.measure.changes`, in `tests`, times `CHANGES` on ten million records.

| Case | Median | p99 |
|---|---:|---:|
| One changed record, on a primary and on a follower | 0.22, 0.15 ms | 0.56, 0.42 ms |
| The same as the first request after a start, with nothing cached | 2.1 ms | |
| From a commit of 600 keys to its step on a follower, beside 1,000 idle clients on each node | 89 ms | 96 to 97 ms |
| The same beside 1,000 blocked ones | 88 to 89 ms | 93 to 96 ms |

In a build with `-DTIDEMARK_TESTS=ON`, `start_measure` times a recovery and `library_measure` the library's commits. Build them by name, and give each a new directory.

## Fleets and the convoy

[`convoy`](../docs/internals/benchmark.md#the-convoy) with `--size-mb 2000` on virtual machines. A follower has one core and 4 GiB, the primary 8 cores and the driver 4.
Their network is a tunnel that uses their own cores, with packets of 1,500 bytes and Cubic as the default. Thirty followers are ships, each with 50 Mbit/s, 100 ms, and 0.5% loss each way.
They were cut off one by one, without a reset, and returned together. Each column is one run. A follower's cores include its reader.

| | Plain | Eight relays lose power | `--workload dispatch` |
|---|---:|---:|---:|
| Followers, and the seed | 110, 101 | The same fleet | 65, 104 |
| **Lag,** ships included: p50, p99 | 128, 315 ms | | 245 ms, 4.2 s |
| The relays' lag while the ships are away | 107, 175 ms | | 187, 434 ms |
| A follower's cores: least, median, most | 0.16, 0.24, 0.34 | | 0.39, 0.59, 0.76 |
| The primary's cores, and what it sends | 0.86, 12.0 Mbit/s | | 2.10, 59.8 Mbit/s |
| **Ships in step:** first, median, p90, slowest | 5.1, 6.4, 15.5, 57.5 s | 5.1, 8.0, 14.0, 26.4 s | 20.5, 39.9, 51.2, 52.7 s |
| To the median ship | 21.8 MB | | 80.9 MB |
| Relays out of step meanwhile, and the longest | None of 80 | 2 of 72, 0.1 s | 5 of 35, 65 s |
| Bodies encoded: by the primary, by relays | 3, 0 | 3, 0 | 19, 2 |
| What the primary sent meanwhile | 327 MB | 473 MB | 1,135 MB |
| Answers checked | 3.1 million | 3.2 million | 1.8 million |

Each run ended with one root on all nodes.

- **The slowest ships of the first two runs had caught up, and fell behind again.** In the plain run all 30 had applied their bodies after 7.1 s, where the link needs 3.3 s.
  BBR then [underrated some links](the-convoy.md#ships-that-fell-out-of-step-again), and the benchmark counts from a ship's last lag of over 2 s.
  The release has a remedy (3e9e634). Those two runs predate it and were not repeated. The other runs of `convoy` here have it.
- **The power failed 2 s into the return,** while the bodies were being sent. The eight relays fed 11 ships, and none of those needed a snapshot.
  A minute later the tree was three levels deep. The relays served again 1.0 to 5.2 s after they were started.
- **Seeding** took 31 s for one follower and 57 s for the other 109. The slowest machines limit it, since they send copies on the core that stages their own.
- **On `dispatch`, a relay's one core is the limit.** A ship's link needs 7.9 s for the delta, but a relay that is late sends slowly. The first row of lag was taken just after seeding.
- **With `--rate 45000`,** on 27 relays and 30 ships, 28 ships were in step after 6.5 to 16.3 s. The other two lagged briefly again after about a minute. These times are from the
  ships' own reports, because a mistake in the script spoiled the benchmark's count.

### Beyond what followers can do

[`live` and `peak`](../docs/internals/benchmark.md#scenarios) on eight followers, each a virtual machine with one core and 4 GiB, so with a default cache of 1,328 MiB. The primary and the driver shared a machine
with 8 cores. The links were not slowed, and the hosts took under 3% of the followers' time. A follower's cores include its reader. Two figures are two runs, one after the other on the same nodes. No answer was wrong.

| `live`, for 60 to 80 s | Seed | A follower's cores: least, median, most | Lag p99: of all, ms | Of the worst follower, ms | Commits' p99, ms |
|---|---:|---|---:|---:|---:|
| `freight` | 91 | 0.19, 0.23, 0.27 and 0.20, 0.23, 0.28 | 171, 169 | 184, 176 | 2.7, 2.2 |
| `freight`, `--rate 45000` | 91 | 0.29, 0.41, 0.48 | 229 | 263 | 2.6 |
| `dispatch` | 92 | 0.44, 0.59, 0.79 and 0.48, 0.59, 0.81 | 341, 352 | 396, 509 | 6.1, 6.6 |
| `dispatch`, with `--cache-mb 512` on the followers | 93 | 0.87, 0.89, 0.90 | 6,850 | 7,130 | 9.4 |

`dispatch` changes 450 MB of pages within 10 s, so it needs [a cache of twice that](../docs/sizing.md#memory).

| `peak --seconds 40` | Commits/s reached | Longest lag, s | In step again after, s: the median follower | The slowest | Bodies | Commits' p99 in the peak |
|---|---:|---:|---:|---:|---:|---:|
| `freight`, `--times 8` | 120,000 | 1.0 | 0.2 | 0.3 | 0 | 25 ms |
| `dispatch`, `--times 2.5` | 37,500 | 10.4, 10.5 | 0.7, 0.7 | 21.6, 16.7 | 0 | 18, 19 ms |
| `dispatch`, `--times 4` | 58,100, 58,200 | 14.8, 13.4 | 6.4, 9.1 | 16.5, 13.0 | 113, 98 | 2.0, 1.8 s |

At 2.5 times, seven followers were back within 5 s, and one worked off its steps slowly. At four times the primary is at its own limit. Followers then take one delta after another, and
their lag levels off. It is set by checkpoints, which take a slow machine 6 to 7 s.

A restart replays the log since the last checkpoint. Each node was killed once, at a different moment of that cycle, and its files were dropped from the system's cache.

| Serves again after, s | The eight followers | The primary |
|---|---:|---:|
| `freight` | 0.7 to 3.9 | 2.7 |
| `dispatch` | 5.4 to 16.4 | 10.5 |

### A crowd in the field case

One run of `crowd` at 12,000 MB (seed 105): ten ships on two relays. Each has two cores, 608 MiB and 3,000 disk operations a second, and a ship's link loses 1% of its packets.
The ships had followed for only four minutes, and the disks were capped after they left.

| | |
|---|---:|
| Shifts away | 1.04 to 1.08 |
| **Ships in step:** first, median, slowest | 34, 58, 66 s |
| What the link needs for the first delta | 17.2 s |
| The relays' longest lag | 1.5 s |
| Bodies encoded: by the primary, by relays | 13, 0 |
| Commits' p99: calm, and meanwhile | 23, 27 ms |

The relays' two cores are the limit. They stay in step, and their ships wait for it. One relay's ships had their bodies after 27 to 31 s, and the other's after 49 to 57 s.

**Encoding shares the disk with commits.** It [gives way](../docs/internals/fleet.md#spools) only once they are short of room, and the benchmark has not been run with that. Without it, on a busy machine, with the primary's disk also held to 3,000 operations a second, their p99 rose to 5.5 and 10 s during a return.
The journal has [those runs](the-convoy.md#what-encoding-takes-from-commits).

### Larger fleets

**This release has not been measured on more than 110 followers,** outside the simulator.

### Healing

A tenth of the relays lose power, in the simulator, whose processors cost no time. One run each of
`sim_test --gtest_filter='*Healing*' --gtest_also_run_disabled_tests --gtest_output=xml`.

| Followers, and ships among them | 110, 30 | 999, 300 |
|---|---:|---:|
| Longest out of step: lost at once, over 6 s, and five times over | 0.8, 0.7, 0.8 s | 0.8, 0.8, 1.2 s |
| Depth a minute later, in each case | 3 | 4 |

## A group

Five virtual machines: three members with 4 cores, each beside an etcd 3.4 with `--pre-vote`; one with 8 cores for 20 followers; and the driver with 4. The
data is 100 MB, and the commands name [running nodes](../docs/internals/benchmark.md#a-group). Their network is a tunnel that takes over half a core of the primary's.
Their hosts are shared, so the runs that are compared took turns. No answer was wrong.

`takeover`, with 20 followers, of which none took a snapshot:

| The primary | Trials | Pause in commits: median, worst | The slowest follower after that, at worst |
|---|---:|---:|---:|
| Loses power | 30 | 0.88 s, 0.94 s | 0.42 s |
| Is frozen | 30 | 0.88 s, 0.93 s | 1.13 s |
| Is cut off | 30 | 0.88 s, 1.07 s | 1.16 s |
| Has its file system frozen | 10 | 0.85 s, 1.00 s | 1.01 s |
| Loses power with etcd's leader, so etcd must first elect | 30 | 1.28 s, 2.05 s | 1.00 s |
| Makes a switchover | 30 | 33 ms, 42 ms | 0.30 s |

The machine that lost power answered again at once, with resets. A silent one is the third row. In the 240 s before the first fault there was no takeover,
and commits, each with an ID, took 9.2 ms at the median, 21 ms at p99 and 61 ms at worst. The primary used 1.07 cores, a standby 0.44 to 0.52, and a follower 0.09.
[The journal](a-groups-log.md#runs-of-other-commits) has longer runs, bad links and five members.

`live --seconds 10 --followers 0`, twice:

| Commit latency, ms | Median | p99 | Of the primary's processor time, its host withheld |
|---|---:|---:|---:|
| A single primary | 2.5, 4.3 | 7.9, 14.2 | 0%, 6% |
| A group of three | 5.2, 7.3 | 11.1, 17.2 | 0%, 4% |
| One standby is slow: 50 ms further, and 50 disk operations a second | 7.0, 9.1 | 29.1, 21.4 | 2%, 8% |
| One standby is dead | 8.0, 8.0 | 23.4, 22.9 | 7%, 6% |

So a group adds about 3 ms, which is about a round trip between members and a sync. Without one standby the p99 was 4 to 18 ms higher, which misses the aim that it does not rise.
A commit then no longer takes the quicker of two answers, and the host also withheld more in those runs.

`commits --seconds 5 --etcd-leader ADDR`, from 256 waiting clients, with no followers:

| | Commits a second | The group's rate over it | Aim |
|---|---:|---:|---:|
| A group of three | 31,000, 29,300, 31,500 | | |
| A single primary | 55,800, 50,800, 51,000 | 0.56, 0.58, 0.62 | 0.7, missed |
| The three etcd servers | 14,900, 14,400, 14,200 | 2.08, 2.03, 2.22 | 2 |

These clients are held by latency. A single primary's commit takes them 4.6 to 5.0 ms, and a round trip between members under this load about 2.4 ms more, which alone would give 0.67.
The rest is a standby's wait for its sync, and its second sync for [the mark](../docs/internals/group-protocol.md#members).

## Other systems

Their figures were taken for release 0.1.0, beside commit 399f863, and have not been taken again. Commits and reads were three runs of 5 s on a
machine that ran nothing else. The catch-ups ran once each on a shared one, over the link that is now `--link-kind stream`, which is the easier.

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
