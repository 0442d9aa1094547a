# Judging a source

## The problem

A relay that was current, but sent a tenth of the rate of change, never lost its ships. `judge_source` asked whether any data had come in the last 2 s, and a trickle passed.
It had a special case each for a backlog, a body that was being made, a transfer under way and futile moves. None of them knew a rate.

## The rule

A late follower measures four things over about 3 s: the bytes that came, the time in which it had data to apply, its progress, and whether the source says that it waits.
A move must promise to double its speed. [The fleet's page](../docs/internals/fleet.md#judging-a-source) has the table.

The hard part is a slow link. A ship cannot see at which end it is slow.

| Option | Verdict |
|---|---|
| Compare with the most that the link has carried | Not built. A ship that was seeded in port would then leave three sound relays at each return at sea. A ship that has just started knows nothing. |
| The source says what limits it, in a new frame | Not built. It cannot tell the ends of a link apart either, and a relay of 0.5.0 would say nothing. |
| The primary looks whether the relay's other followers are in step | Only for placing others. Most relays feed one ship or none. |
| Ask another relay for a burst, and stay meanwhile | Not built. A move is the same test, with useful bytes. |
| **Expect half of a usual link, or the rate of change. Move, and believe the link once three sources agree.** | Kept. A thin ship pays two moves, once in a run. |

With only two sources to agree, a ship that met two slow relays in a row would stay for six minutes. With a tenth of the relays slow, that is one in ten of those that move.

## A slow relay looks free

Once its ships have left, it has room, is in step and makes no body. So the primary would send it the next ship, or move its old ones back. A hello that avoids its own present source now counts as a complaint.
That needs nothing new on the wire, and 0.5.0 ignores it. A ship on a bad link complains wrongly, so a complaint only lowers a relay's rank, and does not count for steps while the relay keeps some follower in step.

## Figures

Seconds from the fault until the ships were in step elsewhere, one run each. The target was 15.

| Case | Before | Simulated | Real processes |
|---|---:|---:|---:|
| A relay's link carries a tenth | Not in 40 | 6.5 | 5.5 |
| The relays are of 0.5.0 | | | 5.4 to 5.8 |
| It is nearly dead for 0.9 s in each second | Not in 40 | | 5.4 to 5.8 |
| The next relay is as slow, from the first move on | | 8.0 | |
| In the middle of a body, whose part is kept | | 4.3 | |

## What failed

**`Waiting` is no proof that the source is the limit.** I took one such frame in a window for that. A source sends one at the start of nearly every body, and on a narrow link each step is a body. So a ship on its own slow link blamed
every source. It now takes two frames, and a ping's echo that was not held up behind data.

**Backing off is not enough when every relay is slow.** In the simulator's case of deltas that take ten minutes, ships moved every 384 s, and each move threw away a survey of four minutes. Three more faults lay under that.

| Fault | Cure |
|---|---|
| The primary sent a ship from one slow relay to the next. | It offers a complainer only a relay that is better by its records. |
| A ship that was offered none went through its list of relays. | The primary's answer ends the look. |
| When one relay's mark ran out, five ships went there at once. | A mark counts as two bodies, and a move must halve the number that the ship competes with. |

## Left

- A follower of the primary never leaves it, and one with `--source` cannot. They blame the link unless the source says that it waits.
- A relay that pauses for under 1.9 s at a time, and then sends all that it owes, keeps its ships. They are then out of step for a moment at most.
- A relay that is short of processor or disk was left only in the simulator, with a slow disk. In two small convoys with starved relays, no ship was late for long enough to move.
- A source that gives a ship between half and all of its link is kept.
