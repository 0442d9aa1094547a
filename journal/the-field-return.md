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

The last build took 31.1 s on the first machine, at a time when its host was busier. **So the 25 s are missed.** The index's leaves are applied at 10,000 to 18,000 a second, which fills even the larger window, and the link then idles for about 4 s.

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

## What is left

- **Writes,** at 7 to 8 MB/s against 6. Of 5.9 in pages, parents and the top of the tree are 2.3, and splits 1.0. Halving the checkpoints would
  save about 1.2, and double the restart.
- **Reads during a return** wait behind it. The benchmark's limiter serves a saturated disk in slices of 100 ms, so a shorter queue would not help, and
  only staying under a limit that the follower does not know would. Not built.
