# A ship's processor time for its return

## The problem

With 1,000 followers, ten warm ships shared eight cores and each came back by a shift's delta of 19 MB, at 2,000 MB of `freight`. They computed for 84% of the return, and took 4 to 6 core-seconds each.
Being in step in 5.5 s needs about 3.

One pair of runs showed 3.9 core-seconds for 0.5.0 and 5.4 for the new code, and was taken for a regression. The next pair showed 5.9 and 5.1. Those machines' speeds vary by half.
Both pairs ran in turn on the same six machines, with all ten ships on one: `bench convoy --shortcuts --lead-in 10 --size-mb 2000 --followers 40 --returning 10`.

| Median and slowest ship, s | 0.5.0 | 59cf79c6 |
|---|---:|---:|
| First pair | 6.1, 6.3 | 8.4, 8.8 |
| Second pair | 9.5, 9.8 | 8.6, 12.5 |

In the last of those runs the bodies came at half the links' speed, from relays that each encoded for two ships. The shared body of 0.5.0 filled the links both times.

## Where it went

`bench catch-up --size-mb 2000`, with the follower's threads read from `/proc`, from the link's return until half a second after it was in step. Each is one run, on 20 cores with a load of about 100, under a profiler.

| Core-seconds | 0.5.0 | Staged, as it was | **In memory** |
|---|---:|---:|---:|
| The applying thread | 2.17 | 1.71 | 1.11 |
| Spare threads | 2.71 | 2.11 | 0.24 |
| Unpacking | 0.66 | 0.46 | 0.44 |
| Clients, the link, checkpoints | 0.65 | 0.51 | 0.60 |
| **All** | **6.19** | **4.79** | **2.39** |
| In step, s, which the load blurs | 11.9 | 7.9 | 4.5 |

So neither the new packing nor the one pass had cost anything. Both releases staged the delta, since only a follower with one core built it [in memory](cheap-staging.md#a-delta-in-memory).
Of the staged return, zstd took a quarter, and the kernel as much. A fifth went to the steps that followed, which had to get their pages back.

The rule of one core assumed that other cores are free, and that one thread cannot keep up with the link. The first is false on a shared host. The second has been false since [the one pass](one-pass.md):
one thread builds the delta in a third of the link's 3 s.

## The decision

A delta that fits is built in memory on any number of cores. The compressing is put off, and not saved: the next checkpoint does it, after the version is shown.

One that turns out not to fit is built twice up to that point, which wastes about 3 s of one core at the largest. A follower with several cores had no such loss, so it now tries to foresee that.

| Option | Verdict |
|---|---|
| By the commits that were missed | A page takes 37 of them in a shift, and 2 in five minutes. |
| By the source's estimate | It is sent only to a follower that may lack room on its disk. |
| Project the size from the share of keys passed, and stage if that does not fit | Changes crowd into the first keys. Blind deltas of `freight` and `manifests` promise 5 to 6 times their size in their first 5%. |
| **The same, if it is four times the room** | Kept. It stages six hours and five minutes of the field case at once, by the model's projections, and not the 10 s after a power loss. |

With evenly spread changes, a delta of one to four times the room is still begun in vain.

A blind delta's pending leaves now count for an eighth of a page here, as they do in a step.

Not measured: the 1,000 followers again, and a link of 1 Gbit/s, where four threads may stage a delta a little sooner than one builds it.
