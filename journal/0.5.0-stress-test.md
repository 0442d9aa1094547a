# Stress test of Tidemark 0.5.0

**I saw no lost commit and no wrong answer.** Most runs ended by comparing 2,000 to 6,000 acknowledged keys and the root hash on the whole nodes. The batch, many-slice and first overload runs checked no values. One early run reported 148 mismatches, but my own batch job had been overwriting the sampled keys. With those keys kept apart there were none.

All ran on three or four cores of a busy machine, with under 1 GB of data, mostly in memory. Capped disks have no seek time, and shaped links are TCP relays. The ordinary load is my own: 15,000 skewed edits a second of JSON shipments, which compress better than `freight`. Figures outside the cliffs are single runs.

## The pushes

| Push | Where it gave way | Cause |
|---|---|---|
| Import of scattered keys into a live primary | **Cliff 1** | One queue in order of arrival. Shown. |
| Slow primary in a group | **Cliff 2** | Only a stall counts as a fault. Shown. |
| Group 20, 40 and 60 ms apart, while a member returns | **Cliff 3** | Commits in flight count as a queue. Shown. |
| Ships that return one by one | **Cliff 4** | Relays pass large deltas up. Shown. |
| Rewriting every value | **Cliff 5** | Deltas go by version, not content. Partly inferred. |
| Random inserts, data 13 times the cache, 3,000 operations | 2,100 to 2,800 commits/s. RocksDB, in process with synced batches of 100, made 48,600 under the same caps. | A read for each insert. Shown, and known. |
| A follower of 15,000 such inserts/s | It keeps up on 44 to 65 Mbit/s. On a ship's 50 it is 50 s behind after 72 s. | Patches fill the link, then a delta fills the disk. Shown. |
| Overload of a one-core primary, 64 connections, 40 to 60 s | It keeps 125,000 to 250,000/s and recovers in about 10 s, but unevenly: 77 to 5,900/s a connection. Valkey gave each 4,954 to 5,018. A client of 500/s usually waited 0.4 s (Valkey 0.08), but 4.5, 20 and 33 s in three of nine runs. | Above 16 MiB outstanding, whoever is answered first takes the freed room. Inferred. |
| Random index of 128,000 keys/s, all in cache | Commit p99 goes from 2 to 380 ms. A follower on 50 Mbit/s is 16 s behind after 20 s, and then recovers. | Cliff 1's queue. Inferred. |
| Purge of a third | p99 is 120 ms for 6 s. Lag stays under 1 s. | Held. |
| Relay at 0.05 cores, or 10 disk operations/s | Whole followers stay within 0.6 s. Slices move away at 3 to 5 s of extra lag. | Held. |
| Relay's link loses 5 to 40%, is one-way, or flaps | Held to 20%. At 40% or one-way, followers leave at under 4 s of lag. Under flapping, unpaced slices reached 12 s before they left. | Held. |
| Standby's disk at 50 operations/s, nearby | p99 stays under 25 ms. | Held. |
| Slices of 256 scattered ranges, on one relay | An unpaced ship lags 0.6 s beside 200 slices, 1.3 s beside 300, 5.8 s beside 1,000 and 11.6 s beside 1,990. A 257th range is refused, so a cargo list cannot be a slice. | One signer takes all slices as a batch, and rests. Inferred. |
| 9,600 blocked `CHANGES` readers | A wake takes 0.44 s against 0.07, on 0.7 cores. | Held. |
| Three exports during a catch-up | In step after 7.6 s against 2.4. | Held. |
| Forty regions on one disk | Idle: 340 MB, 320 threads, 0.13 cores. At only 25 commits/s each: 1.1 cores, 5,900 writes/s and 29 MB/s. At 1,000/s each, capped at 3,000 operations, lag stays under 1 s. | Each region syncs every step by itself. Inferred. |
| Old backup, every value changed since, 433 MB | With 1.2 times that free it returns. With 0.6 it takes 327 MB over the link and then stops at `no_space`. Erased, the same disk seeds in 10 s. | It keeps both versions, and finds the lack only on the way. Shown. |

## The cliffs

### 1. One cold commit holds up every other commit

An import of 60,000 random keys, which is 4 MB, went into a primary whose data was seven times its cache. The ordinary load touches only cached pages. It fell to **432 and 444 commits/s, and single commits waited 11 s.** With 240,000 keys that lasted 28 s. When cold reads kept the disk equally full, the load kept 14,980/s with a p99 of 5 ms, so the disk is not the limit for those commits.

Beside commits of 100 cold keys p99 was 96 ms, at 1,000 it was 370 ms, and at four of 4,000 it was 10 s. A group behaves alike.

`CommitPipeline::can_write` waits until the *first* arrival has its pages, whichever connection it came from.

**Change:** keep a queue for each connection, and give a commit its place in the order only once its pages are loaded. A group needs that stage before its rehearsal. Admit by turns and by expected reads, which should also even out overload.

Script: `import_stops_commits.py`.

### 2. A slow primary keeps the lead

At a tenth of a core the group took **4,771 and 7,896** of 15,000 commits/s. With the primary's disk at 200 operations a second it took 4,780, with a p99 of 0.7 s. After a minute it still led, as `serving` with no reason given. A switchover by hand, with the fault still on, gave 14,980/s and a p99 under 5 ms. At 100 operations it did give way, so the milder fault is the worse one.

`DiskWatch` acts only after 750 ms without progress.

**Change:** have members report their sync and apply times. Hand over when commits have queued for some seconds and a standby is several times faster.

Script: `slow_primary_keeps_the_lead.py`.

### 3. A group over distant sites throttles its ordinary load

While a third member copies 400 MB, with the other two healthy, commit p99 goes from 65 ms to **4,339 and 4,386 ms** for the 45 s of the copy. At 40 ms it is 4,262 ms. At 20 ms the same return gives 27 ms.

`Leader::wait_for_those_behind` takes 512 waiting commits for saturation, and counts those that are merely in flight. At 15,000/s, any round trip over 34 ms has that many. The primary logs that it slows commits at 40 and 60 ms, and not at 20, where the copy took 41 s.

**Change:** judge saturation by time spent waiting beyond the round trip. Slow commits only if the returning member is losing ground, and do so evenly.

Script: `far_group_is_throttled.py`.

### 4. The primary pays for every returning ship

Six ships returned in turn to a relay that had all the data in its cache and used 0.1 cores. **The primary encoded six bodies and read 2,228 and 2,294 MB,** which is most of its 550 MB file for each delta of 12 to 39 MB. Returning together from one version, they cost one body and 403 MB. With seven arriving 3 s apart, the slowest took 16 s, against 3 to 4 alone. Commit p99 stayed under 50 ms at this size.

`Spools::is_cheap` sends upward any delta over 32,768 pages, or any at all once the relay's data outgrows its cache. At 200 GB that should be every return. So the primary's load grows with the fleet, against what `sizing.md` says.

**Change:** let relays with spare disk and cores encode. Or keep a ladder of deltas between fixed versions, made once and stored on relays, so that a ship needs only a short one of its own.

Script: `primary_encodes_every_return.py`.

### 5. A fast rewrite costs a snapshot, even if no value changes

I imported the database's own export, as a nightly sync would. A returning follower received **100% of a snapshot**, and a connected one **97 and 98%**. The returning one's directory nearly doubled. Adding a field to each record cost the same when away. A slice paid only 1 to 5% of its snapshot. By `sizing.md`, a snapshot is 16 GB and an hour for each whole follower.

A put restamps its cell though the bytes are equal, and a delta sends stamped small values whole. Only steps compare with the old value. The debug log shows the primary crossing gaps in its steps with bodies. I infer that the steps passed their limit of 4 MiB.

**Change:** split an oversized step into parts, since the source has both versions then. Keep "last changed" apart from "last written", so that an equal put costs a delta only its stamp.

Script: `rewrite_costs_a_snapshot.py`.

## The scripts

Each takes under 90 s. Three need root, and two need etcd. Each exited 1 at least twice, and 0 with `CONTROL=1`, which removes the trigger.

Not run: 200 GB, forty regions at full load, many thin followers, and slices that change over 128 kbit/s.
