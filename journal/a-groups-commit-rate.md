# A group's commit rate

**Problem.** On an idle machine with 32 cores, `commits --members 3` made 13% fewer commits than under 0.5.0, and 20% fewer on tmpfs ([the runs](figures-of-0.6.0.md#the-groups-loss)). A single primary had lost nothing.

**Outcome.** The change below, a175f3fb, gained on eight cores and [nothing on 32](figures-of-0.6.0.md#the-groups-loss). It was reverted, so the loss stands, and this is at most a part of its cause.

**The suspect.** After adding a call to the [admission](admission.md), a client's thread took the applier's lock, only to summon the applying thread. That thread holds the lock while it takes a batch, which now costs about 1 µs a commit.
So the clients' threads slept on the lock, mostly to find it summoned already.

**Change.** `summoned_` is atomic, and `Applier::submit` returns if it is set. The caller adds and then reads the flag. The applying thread clears the flag and then looks at the admission. So one of them sees the other, and no order changes.

All runs below had 256 clients, `--no-etcd`, 30 to 200 MB on tmpfs, and 8 cores of their own on a busy machine. No answer was wrong.

## Measuring

One command gave 77,000 to 88,000 commits a second within four minutes. Two ways cancel that drift:

- **Turns.** Two groups run, and their drivers are stopped and continued in turns of 100 ms.
- **Switches.** A trial build changes its behaviour every 100 ms, and counts for each variant. The standard error of a difference is 1.3 to 1.9 points. The switches are in 7d6f1738, which a merge keeps without its content.

At first the loss hardly showed. On 8 cores the clients' threads wait for a core, and so bring four commits to each call.

| By turns, fd5ec60a against 0.5.0 | % |
|---|---|
| As it is | -3.7, -3.4, -2.5 |
| 8 driver threads | -3.2, -4.0 |
| Each sync delayed by 0.4 ms | -1.9, -2.8, -1.5 |
| 32 clients | -1.8, -0.5 |
| A primary's cache of 32 MB, for 100 MB | -7.9, -6.3 |
| **Small calls:** `--network-threads=48`, and the applying thread on a core of its own | **-13.5, -8.9, -9.5** |

The last row has two commits to a call. It stands in for a machine with idle cores, where I infer that calls are as small.

## Where the time went

The primary's processor time for a commit, in µs, in two plain runs of each. The standbys' rose by 3%.

| Threads | 0.5.0 | fd5ec60a | What is new, by `perf` |
|---|---|---|---|
| The clients' | 11.0, 11.5 | 13.6, 13.4 | 1.0 to check for cold pages, and 0.3 to queue |
| The applying one | 7.8, 8.3 | 8.6, 8.6 | 0.4 to take batches. Half is one look at a run that another core wrote. |
| The showing one | 1.8, 1.8 | 2.1, 2.1 | Freeing the calls |
| The log and the links | 7.9, 8.1 | 8.0, 7.9 | |

The largest item is thus the check, but leaving it out gains nothing. The applying thread was busy for only two thirds of the time. The loss was in waiting, which such a profile does not show.

| By switches, % more commits | Four to a call | Small calls |
|---|---:|---:|
| No check for cold pages | +0.6, +0.3, +0.8 | +0.2 |
| Every check on the caller's thread | +0.6 | |
| The applier's lock spins first | +0.9 | -0.5 |
| Taking a batch prefetches its runs | +1.7 | -0.2 |
| **No lock if the applying thread is summoned** | +0.8 | **+11.2** |
| That, and the lock spins | +0.8 | +10.3, +13.2 |
| Those two, and prefetching | +2.4 | +12.1 |
| No admission: one queue under the lock, as in 0.5.0 | +4.4, +4.8, +5.1 | +10.1 |
| No admission, and the lock spins | | +14.8 |

Spinning and prefetching add nothing that is clear of the noise, so they were left out.

## The result

| | 0.5.0 | fd5ec60a | With the change |
|---|---|---|---|
| Small calls, by turns against 0.5.0, % | | -13.5, -8.9, -9.5 | -5.7, +0.3, -6.0 |
| Four to a call, likewise | | -3.2, -4.0 | -1.8, -3.4, -0.7 |
| Small calls, alternate runs, thousands a second | 99, 91, 101, 84 | 83, 78, 91, 75 | 86, 94, 69, 88 |
| Four to a call, likewise | 100, 89, 89 | 84, 87, 88 | 89, 85, 93 |

The 69 is unexplained. These runs do not show the gain on 32 idle cores, or on a disk.

## What is left

- A group is still 2 to 4% behind 0.5.0 here. That is the price of fair turns: the applying thread spends 0.7 to 1.2 µs of its 7 to 9 on taking a commit.
- The loss with a small cache was not traced, or measured again.
- The applying thread could take a batch without the applier's lock. `close()` would then have to find commits that are in neither queue, so that was not tried.
