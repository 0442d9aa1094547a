# A link that barely carries blind steps

## The problem

[At 20 GB](other-returns-at-size.md), a small follower of `dispatch` never got in step, and went from one ordinary delta to the next. The primary was starved of cores there, so the run proved little.
Such a follower cannot read each changed leaf, and must stay blind for good. Its blind steps reckon to over four fifths of the field case's link.

The source took a follower's patches away for a minute whenever 4 s of late steps had not gained a quarter of that time. That assumed that ordinary steps would be quicker.
So on a link with less than a quarter to spare, a follower lost the only way that could get it in step, just before it got there.

## In the simulator

`tests/fleet/tight_link_test.cpp` changes 300 scattered leaves a second, and cuts the follower off for a minute. A slow disk takes 10 ms for each read of the applier, and a fast one no time.
The figures are the seconds out of step, of the 300 after the return. Each is one run, and repeats exactly.

| Blind steps over the link's speed | 0.7 | 0.8 | 0.9 | 1.05 | 1.5 |
|---|---:|---:|---:|---:|---:|
| Slow disk: a quarter in each 4 s | 24 | **300** | **298** | 298 | 300 |
| A twentieth, counted from the last gain, with 2 s of slack | 24 | 39 | 86 | 300 | 300 |
| **And the quarter stays for blind deltas on a link that is too slow for steps** | 24 | **39** | **86** | 300 | 300 |
| Fast disk: the same three | 24; 24; 24 | 23; 39; 39 | 27; 84; 84 | 38; 50; 50 | 60; 169; 60 |

The second row alone was too patient at 1.5. Blind deltas gain a little each time, toward a lag at which they stand still. The bytes of the kept patches tell beforehand that steps will not follow.

**The price is in the last row.** A follower with a fast disk, on a link within a quarter of its blind steps, is in step up to a minute later. The field case's follower has the slow one.

| Not built | Why |
|---|---|
| Keeping the old rule until a minute without patches has gone badly | It costs a fast disk nothing. But each return of a slow one would lose that minute, and then make it up. |
| Ending the minute once data waits on the follower | One that needs ordinary steps to warm its cache, on a link that is too slow for patches, would never get them. |

## On the real programs, at a twentieth

    tidemark bench real-size --workload dispatch --size-mb 1000 --rate 750 --link 2.9/100,loss:1 --disk-iops 150 --disk-mb-s 6 \
      --spare-mb 56 --parts return --warm 10 --lead-in 10 --hold 20 --give-up 300

A throwaway build also divided the limits of steps, the ring, the window and the reader's rate by 20. The processors are not scaled, so **the model says nothing of the follower's two cores.** Each is one run, with no wrong answer where it got in step.

| `dispatch` | In step after, s | What the source's trace showed |
|---|---:|---|
| Before | Not within 300 | Two blind deltas, and then blind steps. It lost its patches twice while it gained: 0.8 s in 4.0, and 0.4 s in 4.1. Each time it was then 45 to 64 s behind. |
| **After** | **120; 79 with seed 2** | It kept them. The body took 47 s. |

That link is a sixth faster than a twentieth of the field case's. With the default `--spare-mb`, the system's cache held half of the data, and ordinary deltas got the old code in step after 108 s.

## The follower's own trials

Those runs had to hold for only 20 s. The trace still had stalls of some seconds, each just after the follower had caught up. They are its trials of an ordinary step, which read every leaf of that step.
`changes_are_scattered()` is meant to stop them, but was false at each. Which of its two conditions failed was not traced.
So a trial that makes the next step wait for 2 s now puts the next trial off for five minutes. Cheaper ones go on as before, since they warm the cache.

| One run each, side by side | Trials at will | Put off |
|---|---:|---:|
| 2.9 Mbit/s, and `--hold 120`: trials of over 2 s after the return | 5, of 5 to 8 s | 1 |
| The median lag over 300 s, the body included | 5.4 s | 1.7 s |
| Did it stay in step for 120 s? | No | No |
| 2.5 Mbit/s, which is a true twentieth, and `--hold 20`: in step after | Not when the run was ended, at about 140 s | **99 s**, where the link needs 52 |

What breaks the long hold is not fully traced. Steps also waited for a checkpoint's room, for up to 1.7 s in that run and 4.8 in the other.
**`freight` has not been run at size with this change.** If a cold trial takes it 2 s, it stays blind for five minutes, at five times the bytes.

## Can these loads be followed?

| At 20 GB, from the model times 20 | `dispatch` | `counters` |
|---|---:|---:|
| Ordinary steps | Beyond the disk: one step takes 3 to 8 s | 15,000 leaves a second, for 3,000 reads |
| Blind steps, Mbit/s of the 48 | 39 | 6.4 |
| A blind delta for 46 s; for 115 s: Mbit for each of those seconds | 11 | 4.3 |
| The follower's cores in the model's tail, times 20 | 1.8 | 1.8 |
| In step after, over the link's time | 99 s, 1.9 | 150 s, 1.35 |
| The target | 1.3 | 1.3 |

The cores are overstated, since fixed costs are multiplied too. `counters` was run once, with the old rules and the default `--spare-mb`. No rule held it back: it got its blind delta, and then its disk was the limit.

**`dispatch` can be followed only just, and cannot meet 1.3.** After a body of 52 s, its two blind deltas take 17 s more of the link, which is 1.33 already. The last 4 s of lag then go at a fifth of a second each second.
Whether two cores will do needs a run at 20 GB, with eight for the primary.

## Open

- **Why the starved primary made no blind delta** is still not traced. A likely cause is that a step of `dispatch` passes its 4 MiB after 0.8 s, so a primary that is slow to encode leaves gaps, and has no patches for them.
- **Status.** Where neither way will do, the follower says `catching_up`, and names its disk or its link. It said that it cannot keep up in 35 of 60 looks in the simulator. The forecast averages over less than a round of deltas, so at other times it gives a time, or none.
- The first costly trial of each start still puts the follower out of step once.
