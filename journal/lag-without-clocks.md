# Lag without trusting a clock

**Problem.** 0.1.0 tied the primary's steady clock to the follower's by the quickest heartbeat seen, and let the tie loosen by
one part in 1,000. `CLOCK_MONOTONIC` stops in a suspend. A follower that slept said `in_step`, 155 ms, on data 15 s old. After
the primary slept for 15 s, every heartbeat looked 15 s late, which takes four hours to wear off. Commit times were also compared
by the primary's wall clock, so setting that back hid lag.

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` alone | Kept, but not enough: a hypervisor stops that clock too, and drift of over 0.1% still adds up. |
| The quickest heartbeat of the last few seconds | A standing queue on the link then passes for a clock offset, and hides real lag. |
| The source answers a ping with the age of its last heartbeat | A relay that was frozen understates that age, and misleads its whole subtree. |
| **The answer is a heartbeat made after the ping came** | Chosen. It rests on cause and effect. A relay adds only how long it held the question, and a clock that stands still makes that too short, which is safe. |

The first three were reasoned, not built.

**Costs.** About 135 bytes and one signature check a second for each link. Lag now includes the round trip, where it left out
the way down. The added bytes broke the test of a 20 kB/s cap by 0.3%: pulses had been counted as a share of the data, and are now
taken off the cap as a constant.

**What no design can do.** A follower whose every clock stood still knows nothing of it until a message comes. The first heartbeat
that seems to come from the future makes it forget all its dates.

`tests/fleet/clock_test.cpp` has each case, and the simulator holds every `in_step` against the true age ten times a second.
