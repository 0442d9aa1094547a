# Trying to break shared bodies, the ring, and the quicker moves

Someone who wrote none of these changes read them, and then tried them. All judgements here are model-labelled. No answer was wrong.

## Found and mended

| Bug | Cause | Before | After |
|---|---|---|---|
| **A primary that keeps stalling never begins a large delta.** | A need that had not asked for 300 ms was forgotten, and its [wait of 0.6 s](bodies-for-a-crowd.md) began again. A stalled loop asks for nobody. Ticks are now counted in place of time. | Nothing sent in 100 s, with a stall of 350 ms in each 500 | Done within 10 s |
| **Snapshots that are not spooled were outside the memory for transfers.** | The lanes count chunks in memory only once the disk's budget is spent, which these bodies never do. Each keeps its lead, its window and 16 applied chunks. Beyond the chunks' half of the memory, they now pass through the file. | Eight depots took 2.3 times the budget. | Within it |
| **A primary that coped sent a ship in mid-body to a relay that was far behind.** | It took itself for [the limit](breaking-the-choice-of-sources.md#a-primary-that-is-the-limit) whenever no relay was in step, as when its only relay is itself returning. Most of its followers must now be late too. | In step after 39 s | 31 s, with no move |

All three figures are simulated. For the last, one follower in step would have been a simpler test, but a full link can still favour one that is near.

## Tried, and it held

| What | How | Outcome |
|---|---|---|
| Shared deltas and rests | 400 seeds of `CrowdFaults.ShipsThatShareDeltas`: four relays, six ships, and up to four cuts, silences, pauses, kills or power losses of any node. A fifth of the nodes pass for 0.5.0. | All exact. No ship's bodies had 1.3 times the bytes that the earliest had missed. |
| The ring, and lone snapshots | 800 seeds of `DepotsThatAreSentStoredLeaves`, with those faults, up to three readers, small disks and small spools. Half had small memory or values larger than the ring among their choices. | All exact, within 1.2 times a calm snapshot's bytes |
| The same under commits, on a link that turns slow | 132 seeds | All in step |
| The real 0.5.0 as a relay and a ship, and once as the primary | The primary is killed in a shared delta. One run each. | Ships received 1.01 to 1.11 times what they had missed. |
| Keys that are cut at their words | 3,000 chunks of hostile keys, sorted or not, and with values that change after the first eighth | All came back the same. |
| The parser of columns | libFuzzer with ASan and UBSan on the packing code, for ten minutes. No sample had had keys that are cut, which takes over 1,100 rows. One has now, and was in the last three minutes. | Nothing |

**Stalls on a satellite's link.** A ship took 0.6 MB at 128 kbit/s and 700 ms, and its connection alone stalled after every 6 s. It does not flap, since each offer of relays gives one early move.

| Stall, s | 0.8 | 1.5 | 2.5 | 3.5 | 4.5 | 7 |
|---|---:|---:|---:|---:|---:|---:|
| Stalls | 8 | 8 | 8 | 9 | 8 | 6 |
| Moves | 0 | 0 | 0 | 1 | 1 | 3 |
| KB received | 643 | 650 | 659 | 698 | 692 | 665 |

**The short queue.** These are seconds for 0.8 MB in the tests' model of a link at 700 ms, with [the bound](short-queues.md) and without. The link's own time at 350 kbit/s is 18.9.

| kbit/s | A queue of 1 s | Of 50 ms |
|---|---:|---:|
| 350 from the start | 21.3; 20.8 | |
| From 128 to 350 | 21.6; 22.2 | 21.1; 21.3 |
| From 128 to 2,000 | 9.7; 10.6 | 10.3; 9.9 |
| From 32 to 500 | 19.9; 25.4 | **35.7; 23.7** |
| From 32 to 2,000 | 13.8; 21.2 | **23.6; 16.5** |

A faster link is noticed every time. The model does not show the 16% that was measured at 350 kbit/s, so the bound was left as it is.

## Changed tests

| Test | Verdict |
|---|---|
| `Convoy` | Its bound of three still stands where relays hold their data. The five is that of a new case, with relays that read their disks. Its deltas are too small to be gathered, so they begin in the order of the calls. Gathered, they take two bodies, and a third case now holds them to three. |
| `Copies` | Since 59cf79c6 it has only gained tests and checks. |
| `WaitingSteps` | Three tests went with the file that they tested. The fourth keeps its bound, needs no failing disk to meet it, and now also allows no new request. It is stricter. |

## Not tried

- The ring and lone snapshots with real processes, which need about a gigabyte of disk. Nor gathering, which needs a delta of 400,000 pages.
- The three deleted routes were only read, and run in the simulator's usual kinds.
- A narrow link that is shared with another program's TCP.

## A wrong guess

Four empty ships sat for five minutes at a relay with a hopeless link, beside a full primary. I blamed the new shedding. But by reading, the rule is older: a follower whose source is catching up takes only a source with room, for ten minutes.
