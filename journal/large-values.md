# Large values in a delta

## The problem

A delta sent each changed large value whole, and a step each renamed one. On `documents` at 300 MB, 0.3.0 was back in step
after 38.6 s and 239 MB, where the log of the shift has 149 MB. On `counters` it took 3.5 s and 11.3 MB, against 17.5.

## Options

Bytes are for a shift of `documents` at 300 MB, which was 102.6 MB.

| Way | MB | Verdict |
|---|---:|---|
| Unchanged parts keep their births, or are cut by content | | Not built. Either changes the hashes, which followers of 0.3.0 could not rebuild, and neither finds a rename. |
| Hold the base | 10.1 | The floor for the others. It costs a copy of what changes, for each base. |
| The body names parts, and the follower asks for those it lacks | | Not built. Every chunk would wait for a round trip, in the path that resumes and stages. |
| **Kept steps** | about 10 | Chosen for the usual case, since a crowd shares them: [kept-steps.md](kept-steps.md). They are gone after a restart or a takeover. |
| **The follower first sends prints of its old values** | 11.0, and 1.1 up | Chosen for all else. It needs no history, so it works from any source. The body serves that follower alone. |

The source cannot know where deleted values were. It names the gaps in which one can have been, and the follower prints what it has there.
Steps find renames with the same code on the base. One new instruction serves both, and is not used while a follower of 0.3.0 is connected.
The store remembers the last version that wrote a large value, so a load without any is spared the search, except from a base older than the source's start.

`bench catch-up --workload documents --size-mb 300 --seed 4202 --paced --link-kind stream` now takes 2.0 s and 8.9 MB. `counters` still goes by a delta on that link: 2.5 s and 11.2 MB. These are single runs on a busy machine.

## What failed

At first a private delta was made whenever it saved a fifth of the large values. In the simulated convoy, 30 ships then got a body each. It must now halve the whole delta,
so a delta can be up to twice what it might be. With the search for renames missing, steps of 10 s were twice the size of steps of 100 ms; I did not find out why.

## Every workload

`transfer_measure --size-mb 300 --seed 4203 --step-ms 100 10000 --other-ways`: packed chunks, without frames. The yardstick is worked back from the printed ratio.

| Workload | A shift's return, MB | Yardstick, MB | With the base, MB | Steps of 100 ms, Mbit/s | Of the yardstick | Steps of 10 s, Mbit/s |
|---|---:|---:|---:|---:|---:|---:|
| `freight` | 2.7 | 21 | 2.2 | 1.39 | 0.27 | 0.67 |
| `voyages` | 3.7 | 25 | 3.1 | 1.90 | 0.30 | 0.97 |
| `dispatch` | 6.9 | 58 | 4.8 | 6.33 | 0.45 | 2.45 |
| `uniform` | 57.0 | 62 | 50.5 | 13.83 | 0.90 | 13.36 |
| `churn` | 39.8 | 49 | 39.3 | 11.75 | 0.98 | 10.46 |
| `purge` | 15.8 | 18 | 15.8 | 4.06 | 0.93 | 3.90 |
| `long-keys` | 10.3 | 54 | 2.4 | 1.89 | 0.14 | 0.96 |
| `large-values` | 0.36, and 0.97 up; was 17.3 | 19 | 0.03 | 0.02 | under 0.01 | 0.01 |
| `documents` | 11.0, and 1.1 up; was 102.6 | 160 | 10.1 | 2.59 | 0.06 | 1.38 |
| `counters` | 10.9, or about 3.3 by steps | 17.5 | 2.8 | 0.81 | 0.19 | 0.74 |
| `rewrite` | 73.3 | 79 | 73.1 | 6.49 | 0.94 | 6.40 |

## A fifth less for `freight` does not pay

Knowing the old values would take a shift at 12 GB from 101 MB to 83, or 3 s of a ship's link; the table has the same 19%. Kept steps do not give it,
since live ones are twice the delta. Prints do not, since a shipment is smaller than its print's parts. That leaves a held base, which kept 1.3 GB for one
follower and serves no crowd, or a new tree format. And the follower's processor limits that return, not the link. Not built.
