# Returns of other workloads at 20 GB, and of a week-old backup at 30

## The question

Only `freight` had returned at size. Do `manifests`, `dispatch` and `counters` get in step within 1.3 times their link's time, and a restored follower within 1.15?

Each figure is one run. The follower had two cores of its own, a cache of 4%, a disk of 3,000 operations and 125 MB/s, and 50 Mbit/s with 1% loss.
**The primary shared four cores with the driver and the link,** beside a busy machine. At 200 GB it has had eight. No answer was wrong in any run.

    tidemark bench real-size --workload manifests --size-mb 20000 --parts return --warm 10 --lead-in 30 --hold 10

| | In step, s | Limits: link, cores, disk | Over the link's time | Read p99, ms | Answers |
|---|---:|---:|---:|---:|---:|
| `manifests` | 56.6 | 45, 36, 16 | **1.26** | 10.8 | 130,999 |
| `dispatch` | Not after 440 | 48 for the body, which was applied after 72 | **Missed** | 12.6 | 217,931 |
| The same, with 8 GB of cache on the primary | Not after 168 | The same, after 83 | **Missed** | 12.3 | 158,202 |
| The same at 3,000 commits a second, with the usual cache | 65.3 | 47, 41, 21 | 1.40 | 13.2 | 131,751 |
| `counters` | Not after 192, with the body still coming | 89, 114, 55 so far | **Missed** | 14.2 | 178,893 |
| `freight` at 30 GB, from a week-old backup, and killed halfway | 439.6 | 392, about 175, about 70 | **1.12** | 8.6 | 191,455 |

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Reads/s, MB/s | Writes, MB/s | Computing, disk, waiting, % | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|---:|
| `manifests`: body received | 49.5 | 44.3 | 1.36 | 620, 31 | 37 | 82, 5, 13 | 2.91 |
| In step | 56.6 | 44.6 | 0.73 | 213, 2 | 23 | 55, 4, 41 | 2.31 |
| `dispatch`: body received | 70.6 | 33.3 | 1.12 | 585, 23 | 21 | 66, 2, 31 | 3.51 |
| Given up | 440.3 | 3.3 | 0.96 | 1,412, 88 | 8 | 69, 11, 20 | 3.39 |
| `dispatch` at 3,000: body received | 60.1 | 38.4 | 1.32 | 995, 31 | 24 | 84, 9, 8 | 2.53 |
| In step | 65.3 | 43.8 | 0.93 | 155, 1 | 28 | 62, 7, 32 | 2.68 |
| `counters`: given up | 192.5 | 22.4 | 1.20 | 861, 35 | 27 | 78, 5, 18 | 3.30 |
| The backup: killed | 189.8 | 45.1 | 0.86 | 128, 6 | 20 | 64, 4, 32 | 2.56 |
| Serves again | 190.9 | 7.4 | 0.32 | 263, 17 | 2 | 15, 10, 75 | 2.36 |
| Body applied | 423.6 | 45.2 | 0.74 | 221, 9 | 21 | 54, 7, 39 | 2.45 |
| In step | 439.6 | 35.7 | 0.68 | 300, 17 | 25 | 51, 6, 43 | 2.27 |

## What stands in the way

**`dispatch` cannot be followed at 15,000 commits a second on this computer and link.** It was already 7 to 9 s behind before it left. Its steps make 83,000 pages a second, and still 30,000 if they last 1 s (`transfer_measure`, at 1.5 GB).
Sent blind, at about 60 bytes a leaf, they reckon to 40 Mbit/s with the steps themselves, of the 48 that the link carries. Built, they need index leaves that [reckon](cheap-steps.md#the-roofline-of-dispatch) to 4.5 GB at this size, in a cache of 0.8.
So the follower went from one delta to the next, and its lag's median was 27 s. The primary could not carry that load on four cores either: it took 5,000 commits a second, and 13,400 with the large cache. Why the first run had no blind delta at that lower rate is not traced.
At 3,000 a second it does follow, and its body came at four fifths of the link's speed.

**`counters` changes every leaf, by few bytes each.** The follower's two cores needed 114 s for what the link carries in 89, which is 1.28 times before any tail.
In this run the primary was slower still. It fell 22 s behind with its commits, and sent at half the link's speed.

**`manifests`** meets its target. Of the 12 s over its link's time, 7 came after the body, for the commits made meanwhile.

## The backup

    tidemark bench real-size --size-mb 30000 --parts return --shifts 28 --from-backup --kill-halfway --give-up 1500

A week replaces nearly every record, so the delta of 2,339 MB was as large as the backup, and staged about 30 GB of pages (reckoned from its 6.1 GB on the disk). That stands for the delta of 40 GB, which did not fit.
The kill cost about 2 s. All 2,459 MB on the link include the commits made meanwhile. The follower's directory doubled, from 6.1 to 12.3 GB. The commits' p99 was 10.8 ms, against 17 in the lead-in.
The backup's 214 s and the restore's 115 s came before the clock started.

The week was folded in five parts, where a fold used to cover one shift at most. That took 10 minutes.

## The set-up

`--kept` works: at 3 GB the first run was set up in 86 s and the second in 18, with the same delta and no wrong answer. Each includes 10 s of lead-in.
The first set-up at 200 GB still takes 23 minutes against 20. Of its 1,386 s, the load took 762, the ageing 86, the copy 86, the follower's cache 89, the fold 238, and 120 passed in real time.
Overlapping the copy and the cache with the rest would save under 180 s, and the load is bound by [one thread of the primary](real-size-benchmark.md#the-set-ups-time). Nothing was changed.
