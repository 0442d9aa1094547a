# Copying bodies through relays, against encoding at each

## The problem

Thirty ships among 110 one-core followers took 22 s at the median and over 84 s at worst, for 3 s of link. Each relay read a
fifth of the database for its ship, beside its own steps, and twelve fell out of step. Seeding went one level after another.
[relays.md](relays.md) has the earlier attempts, which all tried to give each ship an idle relay.

## Options

| Option | Commit |
|---|---|
| Each relay encodes for its own ships | a8ae825; later, any relay that speaks protocol 1 |
| **The primary encodes a few bodies, and relays copy them while they are made** | 9b66818 |
| Bodies are made ahead of time | Not built as a policy. Emulated: two ships ask 5 s before the crowd, and leave again. |

In the simulator, with a throwaway test: ten ships on two relays whose page reads take 3 ms each, against the primary's 0.5,
with a cache far smaller than the data. Processors are free there. Three seeds, which differ in the data's size:

| | Slowest ship in step, s | Relays' longest lag, s | Relays' page reads | kB to a ship |
|---|---|---|---|---|
| One ship alone, by a copy | 7.0, 6.4, 18.0 | 0.3, 1.9, 2.8 | 1,556, 1,699, 7,921 | 98, 88, 223 |
| Each relay encodes | 26.6, 44.5, 86.9 | 9.6, 11.8, 27.9 | 14,734, 23,906, 58,286 | 106, 114, 277 |
| Copies | 7.4, 6.8, 19.0 | 0.3, 1.9, 4.0 | 1,759, 1,908, 8,624 | 99, 88, 217 |
| Ahead of time | 7.4, 7.2, 16.8 | 0.3, 1.9, 1.6 | 1,781, 2,172, 7,177 | 98, 89, 213 |

With real processes, one run each, on a 32-core machine at a load average of 60, so the times are rough:
`tidemark bench fleet --followers 18 --returning 8 --size-mb 500 --rate 6000 --seed 403 --seconds 5 --hold 5`, with
`--max-children 3` on every node.

| | Each relay encodes | Copies |
|---|---:|---:|
| Ships in step, median and slowest | 3.9, 4.7 s | 2.4, 2.6 s |
| Bytes to a ship, with the 5 s after | 5.8 to 6.3 MB | 6.2 MB |
| Bodies by the primary, and by relays | 0, 16 | 1, and 8 short ones |
| The median relay's processor time in the return | 2.5 s in 10 | 1.4 s in 8 |
| The primary sent | 4.1 MB | 18.9 MB |
| Seeding ten relays: the time, and the busiest one's processor time | 16.3 s, 14.4 s | 14.1 s, 5.4 s |

That seeding was bound by the shared processors. A chain of four followers at 4 MB/s each, with 40 MB, shows the levels alone: one
takes 10.5 s, and the four took 41.7 s and now take 10.9.

## Why copies

A crowd then takes about as long as one ship. Making bodies ahead of time adds nothing that these runs can tell from noise,
since a body is sent while it is made, and it would cost the primary a walk of the tree every few minutes for ships that may
stay away for days. What it would have known, the absent followers' versions, is used when the first of them asks: the body reaches
back to those that cost it at most 15%. The fixed margin of 8% that this replaces applied only once a second body was under way.

## Choices, made on paper

| Question | Chosen | Instead of |
|---|---|---|
| How a loading relay feeds | It keeps its own body as it arrives | Asking for a copy too, which doubles the bytes on its link and so the time |
| Where copies travel | On the relay's own link, behind its steps | A second connection, with its own admission and failures |
| The primary has no turn free | It declines, and a relay encodes | A queue, in which 300 unrelated bases would wait for four turns |
| Bodies begun moments apart | One target | Each its own, where the budget holds about two versions for minutes |

## What is left

- A body that is cut short was continued for each ship by its own relay. That rest is [now shared](one-body-for-a-crowd.md#the-rest-of-a-lost-body).
- A relay judges by round trips whether a copy beats encoding. On a near but narrow link it copies too slowly.
- A follower that reads along with a loading relay goes no faster than that relay does.
