# A member that is behind

## The problem

In a run of the history checker, a standby that had been down for 30 s was still 53 s behind a minute later. In another, commits once
stalled for 28 s, and nobody found out why. Both runs saturated the primary.

They can have one cause. A standby takes entries at the speed of the network, but applies them at the speed of the primary, which does
the same work on one thread. So under a saturating load its log is soon complete and its store stays behind. An election compares only
logs, and the winner must apply everything before it takes a commit.

Reproduced with three members on one busy 32-core machine, in memory, under `live --workload uniform --size-mb 200 --rate 3000000`.
Each figure is one run.

| | 88c2259 | After c6d31bb |
|---|---|---|
| A standby is wiped, and comes back empty | Its copy takes 16 s. It is then 780,000 commits behind, and 475,000 at 60 s. | In step at 21 s |
| A standby is down for 6 s and gets its entries; then the primary is killed, and that standby has the longest log | Commits stall for 8.7 s, with 374,000 to apply | 0.98 s, with 687,000 to apply |

No record of the stall of 28 s was kept, so this is a stall of its kind, and no proof that it was that one.

## Catching up: the primary has to slow down

On equal machines nothing else can work for every load. But a slow standby must not raise the latency of an ordinary one. Only the last two
rows were built.

| Option | Verdict |
|---|---|
| Keep the entries on the standby's disk during a copy | It ends the repeated copies, but the store still never gains. |
| Cap the log's rate at a fixed 16 MB/s | `uniform` at 1,000 MB saturates the primary at 3 MB/s, so the cap would never act. |
| Let the primary's writer rest half of the time | It also slows a sustainable load above one half, and does nothing if the link is the limit. |
| While commits stand in a queue, take half of the measured rate, for four fifths of the time | Too weak: 767,000 behind after the copy, and 348,000 at 60 s. Each probe lets a burst through. It differs by one constant, and was not committed. |
| **The same, but a quarter if the member is over 16 MiB behind** | Chosen: the table above |

The price is that a standby which can never follow a saturating load holds that load to between a fifth and three fifths of its rate.

## Taking over: pass the term on

| Option | Verdict |
|---|---|
| A standby takes no entries far beyond what it has applied | Its log is then short, so it cannot win. But if the third member dies, commits wait for its whole backlog. Not built. |
| A member that is behind waits longer before it polls | It may hold the only complete log, and then nobody else can win. Not built. |
| **It wins, sends the others its entries, and after 150 ms makes a switchover to one that has applied more** | Chosen. It adds no message and no rule of safety. |

## Wrong guesses

- That a joiner should count only once it has applied its backlog. That leaves the group without a spare for longer, and a slow takeover
  is better than none.
- That the simulator's test of this made a backlog. It did for one seed in twelve, and passed by a few entries. It now slows that member's disk.
  It also showed that each applied entry posted a task to the member's loop, ahead of the election's messages (bd620d2).

## Left open

- A copy sends the whole window of commit IDs, one piece at a time, however short the absence.
- The rate of one eighth, for a third copy in a row, has run only in the simulator.
- A member applies on one thread, without a single primary's helpers and loaders. `uniform` at 1,000 MB loaded at 4 MB/s on that machine.
