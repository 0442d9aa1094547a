# Back in step on a cheap disk

## The problem

With the [new store](stored-pages.md) a follower could follow in the field case, but came back after a shift in 60 to 111 s, or not at all,
against a target of 25. I had only totals: it sat at its disk's 3,000 reads a second. I guessed at the share of the cache that goes to
records, and meant to tune that. Instead I first counted, every 2 s, the loads and misses of each table's leaves, and the time in each phase.

All runs are at 12,000 MB on 8-core virtual machines. Their hosts are shared: one build took 0.59 and 0.87 cores on one machine within
twenty minutes, and a run whose host took the processor away for most of a minute failed. Rows of one table are from one machine, while
it reported no stolen time, unless they say otherwise.

At c68b2f9, after a tenth of a shift of following, the 48 s were:

| Seconds | What | Limited by |
|---:|---|---|
| 21 | The body, 102 MB | The link needs 17.5. It idled while the booking index was applied, which is many pages and few bytes. |
| 5 | A second body, of the commits meanwhile | The disk |
| 22 | Steps, at little more than the speed at which they were made | The disk. **The cache held the wrong leaves.** |

The body had just brought every hot leaf through the cache, in key order. So the cache ended up with the last table, hot or not, and had lost
all of the telemetry, which is the hottest and takes a ninth of its room.

## What each step gained

| Change | Commit | In step after | MB |
|---|---|---:|---:|
| None | c68b2f9 | 48.1 s | 112.7 |
| Records are kept by their stamps | 31ed18f | about 40 s, and then the host stalled | |
| A body may run further ahead, and what follows it is chosen late | 8688fb1 | 32.3 s | 109.0 |
| Reads ahead are joined; cheaper staging and checkpoints | 642dcc4, 1894b5e, defc858 | 24.8 s | 106.5 |

The last row has three changes. On a slower machine whose host was busy, the last two without the first took 46.5 s, which says nothing, so they
are not separated. The counts do: the third body had been 3.5 s of waiting for the disk, and was under 2.

**Keeping by stamps.** A leaf's stamps are a record of how often it changes, which needs no memory and survives a restart, a snapshot and an
absence. The cache evicts the records with the largest size times age, where the age spans the last four changes. The cutoff is a quantile of a
sample. A key that is overwritten leaves one stamp, so the time since the page's last change counts too, and reads halve the age.

I expected it to cut the misses while following as well, and it did not. In the model at 500 MB:

| Setting | Reads/s |
|---|---:|
| Stamps, where a patch that is read gets the age of its own size | 2,750 |
| **A patch gets the age of a whole record, and a moved one keeps its age** | 2,440 |
| Three changes in the age, and more weight on the last interval | 2,370 |
| Eight changes (in the first row's build) | 2,750 |
| A quarter of the ring may be evicted, not an eighth (likewise) | 2,900 |
| 80% of the cache for records, not 70% (likewise) | 2,060 |

At 1,000 MB the old clock read 2,405 and the first row 2,565. The hot leaves simply do not fit: the events alone grow to about 220 MB in a cache of
290. Only more room helps, and 80% cost 1.3 MB/s of writes at full size, in more frequent checkpoints, so it stayed at 70.

**The window.** A source sent 8 MiB ahead of what was applied. The index takes 5 s to apply and 2 s to send. With 20 MB the link never idles.

**Bodies, not steps.** Steps miss at random, about 2,000 times for each second of commits, so they gain half a second in each. A body reads in key
order: 18 s of commits took 4. The source had sent steps as soon as the second body was on the link, when they looked recent. It now waits
until that body is nearly applied.

**Joining.** A short body's leaves lie 15 to 40 kB apart. A cheap disk moves 40 kB in the time of one operation, and its two limits are separate, so hints
that are within 32 kB are read as one.

That file had been followed for a tenth of a shift. After a whole one it is more scattered, and the first body waits for the disk in places:

| The whole case | The quick machine | A slow one |
|---|---:|---:|
| With the above, and the [new cleaner](cleaning.md) | | 38.9 s |
| Patches count four times in the cache, and a walk's window is read with its first record (c0719ae) | 28.8, 28.7 s | 33.0 s |

The last build took 31.1 s on the first machine, at a time when its host was busier. The link idled for about 4 s while the index was applied. I blamed the window, and [that was wrong](#an-aged-file).

## An aged file

A whole run takes 40 minutes, so I kept copies of both directories after a shift of steps, and of the primary's a shift later. A throwaway scenario started from those, and printed each second
the link's bytes and the follower's reads and processor time. Both nodes then have the caches of a fresh start. The hosts took away up to a twentieth of all processor time, and a run's length
followed that more closely than it followed the build.

I had planned to receive a body into a file, so that the link would never wait for the applier. The trace showed three other things.

**The read-ahead defeated itself.** The index's 62,000 missing leaves took 24,000 reads. I guessed that a segment holds several sorted runs, which confuse its one trail, and replayed a
record of the reads through a model with 40 MB of system cache:

| The index, in the model | Reads | MB | Seconds of disk |
|---|---:|---:|---:|
| Only the records, joined within each 400 | 23,800 | 241 | 8.2 |
| Windows that grow to 128 kB, as built | 16,100 | 378 | 5.6 |
| Those, with four trails for each segment | 16,100 | 391 | 5.6 |
| **Windows of 32 kB** | **9,300** | **276** | **3.2** |
| 32 kB after every miss | 6,000 | 284 | 2.3 |
| Only the records, joined within each 12,000 | 4,100 | 250 | 2.0 |

The guess was wrong. The index lay in 430 segments, and their windows together were larger than the system's cache. A window now grows only while few others are asked for during it (7dde6a9).
Reading on after every miss nearly triples the bytes of a sparse body. Batches of 12,000 span several chunks, and were not built. On the real disk the index fell from about 9 s to 6, where the processor is at its limit too.

**Nobody read ahead below a patch,** since only the patch knows that place. A batch now waits for its patches and then asks for the rest: in the follower (75700f9), and in the encoder, which also got another helper
(2632a97). Neither gained enough to be told from the noise by itself.

**The follower did not have its two cores.** The primary and the driver could run on them, and took 25 to 40% while the delta was encoded. The case gives the follower two, so the benchmark now keeps the others off (757d167).
That is a change of the set-up, and it leaves the primary six cores where it had eight. No gain from it could be measured, since the primary's encoder then became as slow as the follower. The builds below both ran with it, in turn:

| | 5432936: s | MB | Read p99, ms | Near e541b55: s | MB | Read p99, ms |
|---|---:|---:|---:|---:|---:|---:|
| A quick machine | 31.8, 31.3 | 108.0, 107.6 | 16, 29 | 27.5, 28.6 | 107.3, 107.4 | 7.8, 7.4 |
| A slower one | 33.1, 32.1 | 108.4, 107.9 | 11, 13 | 29.5, 29.0 | 107.7, 107.2 | 8.6, 8.2 |
| One on a busy host | 40.2, 39.7 | 109.7, 109.6 | 12, 10 | 35.3, 37.0 | 108.5, 108.9 | 9.6, 9.1 |

The later build has other work's commits too. **The 25 s are still missed.** In the best run, of 27.4 s:

| Seconds | What | Limited by |
|---:|---|---|
| 1.3 | Connecting, and the first chunk | Round trips |
| 20 | The body, which needs 17 of the link | In its first half, the processor at both ends. The follower spends 30 s of it, on 1.5 cores. |
| 4 | The commits made meanwhile | The disk, at 90 MB and 2,700 reads a second, and then the processor |
| 2 | Those made during that | The disk's operations |

The window did not seem to fill, so the file was not built. A third thread raised the 1.5 cores to about 1.6, in a run of 29.4 s, and was again not kept. Of the follower's time zstd has 29% and the kernel 22%.

## Reads during a return

The limiter serves everything at once until a slice's allowance is spent, and then nothing for the rest of its 100 ms. So a short queue does not help, and only a rate does. The follower does not
know the limit. It learns it from the reads that are not a body's: when those wait, the body's reads get a rate just under what the disk has served, which then rises slowly and later quickly.

| Design | Read p99, ms | p99.9 | Verdict |
|---|---:|---:|---|
| None, with the smaller windows; four runs | 10.6 to 12.5 | 53 to 72 | |
| Any wait of 8 ms sets or cuts the rate (2c34c9b); nine runs | 6.8 to 10.1 | 16 to 68 | In three runs the second body read at half of the disk's speed, and took 2 to 3 s longer. |
| **Only 350 ms of waits in a row set it** (e541b55); eight runs | 6.8 to 9.6 | 41 to 66 | That loss was not seen again. |

The usual p99 was 6 to 9 ms on these machines. The rows are from different hosts and minutes, so the cost of the last design could not be measured; in a model it keeps over 90% of the disk.
The benchmark's reader waits at most once in a slice, so its p99 jumps once the disk is saturated for more than about a sixth of the return. Fewer reads therefore did much of the work.

The first design took a wait for a core, at a time when the body needed little, for the disk's limit. A review also found that a disk whose every read is slow kept a body at that rate for ever.
A limit that does not help at half of the measured rate is now lifted (d179b44). Steps are not paced.

## Writes

At the device, just after a start, when the cleaner has more to do than usual:

| | MB/s |
|---|---:|
| Leaves: patches, and whole | 1.5, 2.1 |
| Their parents: patches, and whole | 0.7, 1.0 |
| Level 2, written twice in whole blocks | 0.7 |
| The cleaner and the headers, by subtraction | 1.4 |
| The log | 0.4 |
| ext4's journal | 0.4 |

| Change | Gain, MB/s | Verdict |
|---|---:|---|
| One old file of the log stays for reuse, and a follower's checkpoint syncs each MiB (75418f6) | 0.25 to 0.3, all in the journal | Kept. The second alone gained nothing. |
| Sixteen patches on a parent | 0.3 | More to read at a restart |
| That, and a checkpoint at 0.7 of the room, not 4/7 | 0.7 to 0.8 | A fifth more to replay |

The last two were switches, and were not committed. Together they would come near 6 MB/s, but the restart is at its limit of 5 s, and I did not trade one target for the other.

## A restart

| | Before | After |
|---|---:|---:|
| The follower serves, s | 6.6 to 8.2 | 3.8 to 5.3 |
| The primary serves, s, on the quick machine | 3.0 to 6.4 | 1.6, 1.8 |

A follower's replay is some 24,000 scattered reads. While its cache is empty the system has room to spare, so it reads 32 kB around each (defc858). The
primary had waited for each patch before it knew the place of the record below, and now reads on its spare threads (71d3691).

The benchmark had flattered the second restart, at 0.4 s: the follower was still catching up by bodies, and had no log to replay. Once I made it
wait, it showed that **a restarted follower was out of step for 85 s,** filling its cache at random. Other runs gave 64 and 95 s.
It now walks the parents, chooses the leaves that changed last, and reads their patches and then their whole records in the order of the file: 20, 22, 30 and
42 s, on two machines. A ship that is switched on after a shift does both at once, and took 46 s against 49 without. A walk in key order was not built: by the rate of a body
it would take three times as long. Nor was a saved list of the cache, which would be another file, and stale after a crash.

## Processor time

| Change | Gain |
|---|---|
| A step makes a leaf's patch while it has both pages, and does not hash the old one (defc858) | 0.78 to 0.72 cores side by side at 4,000 MB, and 0.70 to 0.63 in turn at full size |
| Parents stay in the page cache eight times as long as leaves (31ed18f) | About half as many are unpacked. No gain in cores could be measured. |

By the profile I had expected a fifth from the first. What remains is spread thin: unpacking 11%, hashing 10%, compressing 7%, looking records up
and moving them round their rings 12%, the kernel 16%, and the benchmark's own readers 5%.

On an aged file the record cache's lookups, locks and moves are about a fifth, nearly all of it waiting for memory. Looking up a batch one link at a time, with each record prefetched into the processor's
cache, left the lookups at 9% of the profile, and was not committed.

Not built: storing a cold leaf's patch at once and dropping the page. It would give about 70 MB more to records, and need a second way for
records to exist outside a header. It would not allow rarer checkpoints, since the restart is already at its limit.

## What failed

- **Two kills for memory.** A late follower composed steps worth an eighth of its cache on top of a full one. It now composes only into the room
  that is left. And a primary that loaded 60 GB passed its cap by the page cache's index, which was not counted and never shrank, while records
  grew into memory that pages had not yet given back.
- **And a third,** found only because the 60 GB run was finally made: I had let a body's window grow with the cache, to 100 MB there, and the follower was killed 29 s into its return.
  The window now stops at 24 MiB, and a large cache keeps a share for its indexes. A second run came back from 0.4 of a shift, and peaked at about 2,400 MiB under a cap of 2,517.
- **Replaced patches** stayed cached until a body ended, because counting the dropped pages needs each one's first twelve bytes. They were a fifth of the cache.
  Now only those bytes stay.
- **Clients' misses all went into the rings,** and each insertion moves eight or more records under a lock. With a cache of 20 MB, the data in the system's cache and
  256 readers, steps queued behind them. Now one in sixteen of the leaves that needed no disk goes in. In two pairs, reads went from 97,000 and 100,000 a second to
  128,000 and 134,000, and lag p99 from 1.04 and 0.56 s to 0.37 and 0.24.
- **A third thread on two cores,** to build while the others wait for the disk, took 29.5 s against 30.1 on an aged file, with more memory. It was not kept.
- **A crash that I put in:** noting that a follower is behind touched its store before the check that it has one. One simulator seed in tens of thousands found it.
- **A hint lost the race with the read that caused it,** so a window took two operations. The first read now takes the window along.

## The whole case at 62e5c7d

[Three runs](figures-of-0.3.0.md#the-field-case) took 30.8, 32.9 and 35.8 s. **That is no better than the earlier runs below,** although the build was 3 to 5 s quicker in turn on the kept files.
The hosts, the day and the primary's share of the cores differ, and I have not separated them. The read p99 is met, and 0.4 MB/s less is written.

Three figures got worse, and were not traced:

- The lag p99 rose by 0.1 to 0.2 s. Steps now last 120 ms under this load, which explains 0.08 s of it.
- A restarted follower is in step after 38 to 53 s, where it took 23 to 36.
- The primary serves after 2.4 to 6.7 s, where it took 1.7 to 2.6.

## Figures that were not taken again

After a week of churn (`--size-mb 1000 --age 28 --shifts 0`, near c3d720d) both nodes took 0.37 of the keys and values. The run at 62e5c7d was stopped before its end.

A follower that was switched off, and returns with empty caches, took 46 s in a short run on a slow machine, before 5432936 (`--away kill --age 0.3 --follow 0.05`).

The last whole runs in which the follower shared its cores, at d12fef7 and near 5ec6733:

| | | | |
|---|---:|---:|---:|
| Back in step, s and MB | 31.1, 107.9 | 28.7, 107.4 | 33.0, 108.5 |
| Read p99 meanwhile, over the usual one | 8.3 | 13 | 6.0 |
| Following: lag p99, s | 0.38 | 0.35 | 0.40 |
| Cores, and MB/s written | 0.86, 7.5 | 0.65, 7.4 | 0.98, 7.5 |
| The follower serves after a kill and a power loss, s | 4.1, 3.9 | 4.1, 3.5 | 5.4, 5.3 |
