# The fixed seconds of a return

In [the run of 1,000](0.5.0-full-fleet.md) a ship spent 1.0 s joining, 0.5 s before its first byte and 0.5 s after its last. All figures below are from one machine at a load average of 50 to 130, so differences of a tenth of a second are hints.
[The convoy of 1,000](full-fleet.md#the-second-run-aefd60bb) later took 0.8 s to join, 0.1 to the first byte and 0.5 after the last.

## Joining

Counted for a round trip of 100 ms.

| Part | Before | Now |
|---|---:|---:|
| Waiting for the next dial, on average | 0.22 s | 0.10 s |
| TCP, TLS and hello at the primary | 3 round trips | 3 |
| The same at the relay | 3 | 1 if it is the ship's last relay, which it has dialled meanwhile |
| A standby answers first, for one ship in nine | 3 more, and 0.33 s | None. Others are dialled at the same moment as the primary, and wait 0.2 s for it. |
| After a relay's death: silence, and then handshakes | 1.9 s and 6 round trips | 1.9 s and 4. It dials half a second before it gives up. |

With real processes, eight ships among 22 followers joined in 0.7 s at the median, against 0.8 and 0.9, in two pairs of runs side by side. At the 90% mark it was 0.8 against 1.0 and 1.1. The slowest took 0.9 and 1.2 s against 1.2.
The changes were not measured apart. In a fleet where ships share their relays, most are sent to another, and two pairs of runs showed no gain. Among 10,000 models every ship went back to its own.

| Option | Verdict |
|---|---|
| Greet the last relay first | Not built. It takes three round trips, but seven if the relay is busy, and nobody spreads the crowd. |
| Greet both at once | Not built. The primary would keep places for ships that never come. |
| Give up on a silent relay sooner | Not built. A lossy link stalls for up to 1.3 s, and a move now throws away a relay's encoding. |

A ship that moved could also say `catching_up` for a second. Its check with the primary had been lost with the old link, and was not repeated. A test showed it, and it is now repeated on each new link.

## The first byte and the last

No round trip or timer was found there that could go. The body follows the welcome at once, and with a small body the first byte came 0.1 s after joining. The half second was the primary's encoding, which relays now do.
After the last byte the ship applies the body and the steps that were made meanwhile.

## Many slices

The signer took all requests as one batch, and then rested for up to 5 s. It now signs a long round in up to eight parts, and slices that are asked for often have a queue of their own.

| An unpaced ship beside 1,990 slices of 256 ranges | Median lag, s | Most |
|---|---:|---:|
| Before | 3.6 | 10.6 |
| Now, in two runs | 0.6, 0.3 | 3.5, 2.6 |

So it is still out of step at times. I suspected the relay, which checks the parts on two workers in the order in which they came, but [the peaks were the signer's](bugs/many_slices_use_up_a_small_ones_time.md).
Smaller parts would make relays hold more than their 16 versions. Two signings at once would need a change that relays of 0.5.0 do not understand.

## Not solved

**The small TCP window.** Seven ships had lagged by over 2 s with 6 to 10 packets in flight. I changed `link_measure` to send 0.6 to 1 MB/s of steps, in packets of 1,500 and 9,000 bytes, and traced the sender. In 28 runs of a minute it did not show.

| The ship's link, losing 0.5 or 1% | The longest delay of a step | Restarts of BBR in a run |
|---|---:|---:|
| Without jitter | 0.25 to 0.53 s | 1 to 6 |
| With 20 to 80 ms | 0.42 to 0.91 s | 1 to 7 |

The traces show two gaps in `BbrWatch`. With a lasting jitter of over a quarter of the round trip it takes the link for full, and never restarts. And data once waited 1.4 s for the end of its pause of 5 s.
Closing either would also restart BBR on links that are really narrow, so I left both until the fault can be shown.

It showed later, once the sender paused as a relay does whose cores are stolen: for up to 0.7 s, about every 4 s. The delay counts from when a step is sent. These have packets of 9,000 bytes, 0.5% loss, and 0.6 or 1 MB/s of steps.

| The sender; the link | Minutes, over all links | Delays of over 1 s | The longest, s |
|---|---:|---:|---:|
| Even | 240 | 0 | 0.55 |
| With pauses | 320 | 4 | 2.9 |
| With pauses; 30 ms of jitter | 195 | 9 | 4.5 |

Seven of those were traced, and had the seven ships' signature: 2 to 14 packets in flight, with data waiting.
In six, the smoothed round trip was 125 to 162 ms, so the link passed for full. One of them had no jitter, and I infer delayed acknowledgements. The seventh fell in the pause of 5 s.

So both gaps are real, and **both are still open.** A looser test of the round trip would restart BBR on every narrow link. The better test is whether the link has lately carried far more than it does now, which was not built.
At 15,000 commits a second, no follower of the 1,000 lagged by over 0.93 s in 30 s at rest.

**The return among 1,200 processes,** which takes 2.2 to 4.4 s where 0.4.0 took 1.6 to 2.0. It could not be run here. With 100 followers, 0.5.0 and this code both took 1.0 s.
In a profile of 1,200 simulated nodes, the list of followers had about a sixth of all the time. Each source encoded its changes once for each follower, and each follower rebuilt its whole map for them. Both are gone.
Each follower still writes the whole list once a second while it changes, which had 6%. That grows with the square of the fleet on one machine, and is the next suspect. Saving less often would leave a promotion with an older list.

**A link that wakes.** After an outage of under 90 s the old link may answer before a new one, and then trickle. Five ships of 70 took 4 to 5 s for that, until they [judged the source](judging-a-source.md) and moved.
I infer that its connections were still backing off. Going on with the search would cure it, at the price of a handshake after each long stall.
