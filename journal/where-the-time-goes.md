# Where the time goes

**This is not the real size,** which is 200 GB, 15,000 commits/s and 1,200 followers, of which 300 return. There was no cluster, so the main run has a hundredth of the data and a thirtieth of the fleet, at the full rate.
The code is a26de226, on one virtual machine with 32 Xeon cores of 2.1 GHz and 125 GB. It was 99.9% idle before the first run. **Every figure is one run.**
Files were in memory except for `dispatch`, so commits are quicker than on a disk. A follower has one core, and the field case's has two. The default TCP was Reno, since the host allows a namespace no Cubic. Sources used BBR.

## The table

Times are seconds from the links' return. The slowest is the benchmark's figure, and the phases are from each ship's own status, which says "in step" up to 0.7 s later.

| | **Convoy** | Field case | 1,200 followers |
|---|---:|---:|---:|
| MB; commits/s | 2,000; 15,000 | 8,000; 15,000 | 5; 300 |
| Followers; ships among them | 40; 10 | 1; 1 | 1,200; 300 |
| Followers on a core | A ship alone, or two relays | One on two | 46 |
| **The slowest ship is in step** | **5.8** | **16.3** | **5.4** |
| The link's limit, and the body's MB | **3.8**, 20.6 | 11.6, 68.1 | **0.4**, 0.06 |
| The ship's processor's limit | 2.8 | **12.7** | 0.06 |
| Times the higher limit | 1.5 | 1.3 | 15 |
| Half, 90%, last: joined a source | 0.7, 0.8, 1.0 | 0.5 | 1.0, 1.4, 1.4 |
| First byte of the body | 1.1, 1.1, 1.2 | 0.7 | 3.3, 4.9, 5.7 |
| Body received | 5.1, 5.3, 5.4 | 13.2 | 3.3, 4.9, 5.7 |
| Applied | 5.2, 5.4, 5.5 | 15.0 | 3.6, 4.9, 5.7 |
| In step | 5.8, 6.0, 6.1 | 16.5 | 3.6, 5.0, 5.7 |
| Ships up to the 90% mark, %: computing | 47 | 77 of two cores | 1 |
| On disk | 0 | Under 1 | 0 |
| Idle, while the link carries bytes | 31 | | Under 1 |
| Idle, for handshakes | 11 | 3 | 24 |
| Idle, for the source's first byte | 7 | 1 | 57 |
| Idle, for a body that is not filling the link | 4 | | 0 |
| Waiting for a core of the shared host | 0.1 | 0.1 | 16 |
| Beside all that, their links were busy | 63 | 86 | 0.4 |
| Relays, %: computing, on disk, waiting for the host's core, idle for the next step or request | 28, 0, 23, 49 | | 2, 0, 29, 69 |
| The primary: cores in use; % stalled on disk, and for a core | 1.75; 0, 1 | 3.3; 4, 2 | 0.43; 0, 3 |
| Commits, ms, p50 and p99: before | 0.10, 0.42 | 0.31, 1.2 | 0.31, 2.3 |
| From the return on | 0.13, 2.2 | 0.33, 1.2 | 0.31, 2.6 |
| Ships' reads, ms: before | 0.25, 1.5 | 0.26, 2.1 | Not timed |
| From the return on | 0.25, 2.3 | 0.16, 5.6 | |
| Relays' reads, ms: before; from the return on | 0.25, 3.1; 0.24, 6.3 | | |
| Answers wrong, of those checked | 0 of 1,087,159 | 0 of 162,419 | **Unchecked:** ended by my time limit |

The convoy's requests from the return on include the hold of 60 s, and each of its reads asks for eight keys.
Sending costs little: the network's thread had 4% of the processor time of ships, relays and the primary alike. A ship's went to `apply` (49%), `fleet-work`, which unpacks (31%), and a checkpoint (12%).

**The limits.** The link's is three and a half round trips, and the body at 6.03 MB/s, which is 50 Mbit/s less headers. It leaves out the commits made meanwhile.
The processor's is the ship's measured processor time over its cores. The disk does not bind: the field case's ship stalled on it for 0.14 s.
**Both limits depend on Tidemark's own encoding,** so they are not the least that any program could need. For one shift at 2,000 MB, a compressed log is 149 MB, and each changed key's last value is 34.5 MB, or 5.7 s.
Only the round trips are independent of it. The primary had encoded the convoy's one body after 1.8 s, so it did not bind either.

| Seeding the convoy, over unshaped links, s | Half, 90%, last: received | Applied | In step | Limit: processor time | Waiting for the host's core |
|---|---:|---:|---:|---:|---:|
| 10 ships | About 16 | 31.0, 31.1, 31.1 | 35.0, 35.1, 35.4 | 31 | 0 |
| 30 relays, two to a core | About 16 | 61.4, 62.4, 63.0 | 77.7, 78.7, 79.2 | Twice 37 | 38 |

A ship's link would need 26 s for that snapshot of 155 MB, so even there one core binds.

## Why the last were last

- **The convoy has almost no tail:** 0.1 s from 90% to the last. The last ship had the same bytes and processor time as the others, and its relay had the whole body at 1.8 s. Its body took 4.3 s against the quickest's 3.8.
  Its source overfilled the link's queue: 1.5 bytes were offered for each that arrived, against 1.1 for the two quickest. Its 2.0 s over the limit are 0.7 before the first byte, 0.9 of TCP's start and losses, and 0.4 of applying and later steps.
- **The field case** used 1.7 of its two cores and a full link together, for most of the body. 37% of its processor time was in zstd.
- **At 1,200 they waited for others, and the host was the cause.** All had joined by 1.4 s. Five of the last twelve shared one relay, which waited for its core for 94% of 3.5 s. The relays of the last 30 ships waited for 75% of the time, and those of the first 30 for 51%.
  An earlier run, on other cores, with two for each follower and no sampler, took 1.2 to 1.4 s. No such control was run here, so a slower product is not ruled out.

## Pushing it

Each is a convoy with two relays and four ships, or one and three from 120,000 commits/s on, each on a core of its own, and a hold of 20 s. Up to three ran side by side, on separate cores. No checked answer was wrong, and every ship got in step.

| Push | A follower's core before | Median, slowest, s | The link's limit | Times that | What stands in the way |
|---|---:|---:|---:|---:|---|
| 45,000 commits/s, 1,000 MB | 0.45 | 4.0, 4.3 | 2.0 | 2.1 | 1.3 s before the first byte |
| 75,000 | 0.42 | 4.0, 4.4 | 2.1 | 2.1 | 1.1 s before it, and 0.9 of later steps |
| 120,000 | 0.62 | 5.7, 5.9 | 2.1 | 2.8 | 2.0 s before it, from a relay at 0.9 of its core |
| 200,000 | 0.87 | 7.2, 8.8 | 2.1 | **4.2** | The relay's core is full, and later steps take 4.6 s. |
| `uniform`, 500 MB | 0.56 | 28.8, 28.8 | 19.1 | 1.5 | The link, which is busy for 94% of the time |
| `dispatch`, 1,000 MB, on a disk | 0.55 | 10.3, 11.1 | 4.5 | **2.4** | A relay's core, and then the ship's |
| `churn`, 500 MB | **0.99** | 34.9, 35.4 | 13.4 | **2.6** | The ship's core, which is full from 19 s on |
| 80 followers with 20 ships, on 17 cores, 400 MB | 0.18 | 4.6, **30.7** by status | 1.0 | 30 | The host. The last ship waited 17.6 s for a core, and used 3.1. My time limit ended the run before its check. |

**Where it gives.** Under `churn` at the ordinary rate, soon after seeding, followers had no slack on one core and lag p99 was 2.2 s, which is out of step. On its return the last ship had applied the body at 19 s.
It then needed 17 s more at a full core for the commits made meanwhile, with its link three quarters idle for the last 12. From 6 to 12 s that link had also been half empty while the ship was mostly idle. I did not trace why.

Under `dispatch`, three ships had joined one relay by 0.9 s, and got their first byte at 3.0. The relay was receiving the body from 1 s on, but its core was full. The fourth ship, on the other relay, began at 1.0 s and was in step 3 to 4 s sooner.
On the two relays a checkpoint had 40% of the processor time just then, steps 36% and `fleet-work` 19%. I guess that the ships waited for the relay's survey of their bases. Commit p99 went from 6.4 to 11.4 ms.

**More load alone broke nothing.** One follower on one core stayed in step for 25 s over the ship's link, in `live`:

| Workload, MB, commits/s | Lag p99, s | Its core | Mbit/s |
|---|---:|---:|---:|
| `freight`, 1,000, 300,000; ended before its check | 1.41 | 0.99 | 21 |
| `churn`, 300, 30,000 | 0.99 | 0.88 | 24 |
| `uniform`, 300, 30,000 | 0.95 | 0.62 | 28 |

These small sizes flatter, since the cache holds everything and a late follower's steps merge. More data was not pushed to a break here: [at 200 GB](at-200-gb.md) staging binds, at 2.2 times the link.

So the convoy and the field case are within twice their limits. Where a case is not, a follower's or a relay's one core is nearly always full, or about a second of joining weighs on a short body. The next gain is in giving followers less to do for each step and checkpoint.

## The commands

Both tools have since given way to [the benchmark's own tables](benchmark-on-many-machines.md).

    python3 tools/sample_bench.py OUT PINS -- build/tidemark bench WORDS --dir /dev/shm
    python3 tools/report_samples.py OUT [--seeding]

`taskset` kept the primary, the driver, the links and the sampler on five to ten other cores. The threads' shares are from `perf record`.

| Run | `PINS` | `WORDS` |
|---|---|---|
| Convoy | `--cores depot=7-21 --cores ship=22-31 --relay-ticks 2` | `convoy --size-mb 2000 --seed 6311 --followers 40 --returning 10 --seed-at-once --seconds 15` |
| 1,200 | `--cores depot=6-31 --cores ship=6-31 --interval 0.2 --relay-ticks 12` | `fleet --size-mb 5 --seed 6312 --rate 300 --followers 1200 --returning 300 --seconds 10 --link-kind stream --follower-option=--cache-mb=24 --primary-option=--seal-interval=400ms` |
| Field case, beside the pushes; its ship is not aged | | `field --size-mb 8000 --seed 6313 --follow 0.02 --restart-gap 0 --seconds 5` |
| 80 followers | `--cores depot=15-31 --cores ship=15-31 --relay-ticks 5` | `convoy --size-mb 400 --seed 6314 --followers 80 --returning 20 --seed-at-once --seconds 10 --hold 20 --give-up 40` |
| The other pushes | A core for each | `convoy --followers 6 --returning 4 --primary-option=--max-children=2 --seed-at-once --seconds 10 --hold 20 --give-up 50`, with the row's `--rate` or `--workload`, and `--size-mb`. The two smaller ones have `--followers 4 --returning 3` and one child. The seeds, in the table's order, are 6315, 6316, 6324, 6325, 6319, 6318 and 6317. |
| `live` | `--cores follower=7-7` | `live --link ship,loss:0.5 --seconds 25`, with the row's options and the seeds 6328, 6326 and 6327 |

Processor time and stalls come from each node's control group, ten times a second. Idle time is the rest, and is named by the ship's phase and its tunnel's counters. A ship's TCP runs partly in the link's thread, and is not charged to it.
The sampler's `INFO` makes a follower ask for a voucher, which adds load that was not measured apart.

Next time, allow the run of 1,200 four minutes, and give its followers two cores each. Without `--seed-at-once`, a convoy waits about five times as long as the first snapshot took to encode.
