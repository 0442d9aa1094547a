# Short queues on narrow links, and an urgent slice

**Problem.** On a full link of 128 kbit/s a forwarded request was to take two round trips and a second, and [missed that](forwarding.md) on three of four links. And a ship
was to get a small urgent slice within 60 s beside a large one. Both wait in the link's queue.

A model of the bottleneck showed the cause. [The pace](at-sea.md#the-pace) let the queue fill to its whole second in 1% of the time. Its bound of ten packets in flight is eight too many at 100 ms.
And it took the least round trip of eight rounds for the route, so a queue that stayed became the route, and more was put on top.

## The bound

Each row is ten modelled minutes at 128 kbit/s and 700 ms. The queue is its median and p99, in seconds.

| Rule | Link used | Queue | With two senders |
|---|---:|---:|---:|
| The pace alone | 98.0% | 0.29, 1.02 | 0.51, 1.06 |
| In flight: what the route carries, by the ratio of round trips, and 1.5 packets. It drains in every sixth round. | 99.6% | 0.19, 0.42 | 0.87, 1.07 |
| The same with 2 packets | 99.7% | 0.49, 1.02 | 0.95, 1.08 |
| 1.5 packets. The route lasts until it has not been seen for 8 s, and only then does it drain. | 98.3% | 0.18, 0.44 | 0.43, 1.01 |
| One packet, and it widens only in the third round without a queue | 99.1% | 0.16, 0.31 | 0.22, 0.55 |
| **And an allowance for jitter** (two senders at 0.5% loss) | 99.0% | 0.16, 0.30 | 0.65, 1.06 |

Drains by the count of rounds failed with two senders, since each saw the other's packets as its route. Drains by the age of the sample fall together.
Two senders at full speed still keep a long queue, but `tidemark followers` lets only one run so.

A link under BBR is now paced too once its own queue has taken the round trip past 400 ms. It then needs no marks, which had cost 3 to 5%. The source's own queue is a packet shorter, which gave about 0.09 s.

| `bench forward --parts sea`, seconds | Target | Before: first, slowest later | After: first, slowest later |
|---|---:|---:|---:|
| 100 ms | 1.2 | **1.41 to 1.53**, 1.13 | 0.72 to 1.07, 0.86 |
| 250 ms | 1.5 | **1.81 to 1.84**, 1.18 | 1.20 to 1.49, 1.23 |
| 700 ms | 2.4 | **2.47 to 2.77, 2.82** | 1.90 to 2.19, 1.32 |
| 700 ms, 0.5% loss | 2.4 | 2.25 to 2.38, 2.07 | 1.86 to 2.31, **2.61** |

"Before" is two runs, and "after" eight, over the last four variants. A request that meets a lost packet needs one or two round trips more: of 699 reads during the two long returns below, the p99 was 2.3 and 2.4 s, and the slowest 3.4.
A link that is shorter than 400 ms still begins unpaced, so by the model its queue is long for the first seconds.

### Jitter, which I had overlooked

With up to 200 ms of jitter each way, a snapshot of 0.8 MB took 70 to 74 s, where 0.5.0 takes 60. Delay above the least is all that the bound sees.

| Remedy | Outcome |
|---|---|
| More in flight when acknowledgements come in bunches, as in BBR | No gain on the real link, where bunches seem too small to show |
| Judge by a round's least round trip | 82% of the link used in the model for 71%, but it sees a real queue a round late |
| A steep fall in the round trip is jitter | 89%, but our own drains fall as steeply, and the calm queue grew by a third |
| **A steep rise is jitter** | 85%, and a lone calm link is unchanged. Paced packets cannot cause one. The snapshot takes 62 s. |

Without jitter, snapshots at 100, 250 and 700 ms took 51.0 to 55.1 s, each a little less than with 0.5.0, whose packing has up to 3% more bytes. With 0.5% loss, 2 MB took 130.6 to 132.4 s, against 129.4 to 130.8 before the bound. At 350 kbit/s they take 22 to 29 s against 23 to 27, since the bound widens more slowly.

## The urgent slice

Two followers under `tidemark followers` already share a rate and a budget, and each has an exact version. One follower with two slices would need two trees and two versions behind one address, so that was not built.

| Change | Why |
|---|---|
| Without `max-rate`, the smallest of several bodies counts as steps, so the others are held back for it. | By arithmetic, half of the link gives 0.33 MB in 41 s, before joining and the steps since. |
| A rate is charged for the pulses that are sent, and no longer for 800 bytes a second. | That was 5% of the link. At a tenth of the size, the large slice went from 1.23 times its link's time to 1.20, with the bound. |

`bench urgent` has the busiest voyage at its real size: 3 GB, 4.86 million missed commits, and 227 a second during the return. The absence was hurried, and the primary then restarted.
One run each, on a busy machine, and before the allowance for jitter. No answer was wrong.

| | Target | No `max-rate` | `max-rate = "128kbit"` |
|---|---:|---:|---:|
| The urgent 1%, 0.33 MB: in step, s | 60 | 39.5 | 32.6 |
| Its greatest lag after that, at a pace of 10 s | 15 | 11.6 | 13.1 |
| The rest: what it had missed, MB, and when that showed, s | | 25.6; 1,770 | 26.1; 1,820 |
| In step: MB, s | | 30.7; 2,119 | 31.3; 2,177 |
| Over the link's time for those bytes | 1.15 | 1.106 | 1.112 |

The extrapolation had been 35 MB and 44 minutes. Of the 10.6% beyond the link's time, the urgent slice's own bytes are 2.4 points. The rest is losses, the forwarded reads, drains, joining, and the gaps between deltas, which I did not separate.
At a tenth of the size the fixed seconds weigh more, and the ratio is 1.14 to 1.21.
