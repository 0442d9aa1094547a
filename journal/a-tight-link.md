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
