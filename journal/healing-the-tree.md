# Healing the tree

## The problem

At 999 followers, five faults took the tree from four levels to twelve ([relays.md](relays.md)). An orphan brings its whole
branch to the first free place, and nothing ever moved a follower up. In an overloaded fleet, followers that were late by their
own work kept leaving relays that were late by theirs. The rules were flags in four files, tested only through whole nodes.

They are now functions of plain facts in `src/fleet/tree` (662c089): `place`, `reshape`, `judge_source` and `choose_dial`.

## Who decides a move

Only the first was built.

| Option | Verdict |
|---|---|
| The primary, which has every report, sends advice down the tree | Chosen. A sound tree costs no message. The last hop is a Redirect, so a follower of 0.1.0 can be moved too. |
| Deep followers ask the primary now and then | A handshake for each question, and none of them knows which branch gains most. |
| Each relay lifts its own grandchildren | It cannot see a free place in another branch, which is where a lost relay leaves one. |
| An orphan takes its parent's place at once | One of eight can. The primary also counts the dead relay for a second longer than its orphans wait. |

## Figures

The simulator's `Healing` cases, one seed each. A tenth of the relays lose power, one of them at the top. Each cell is the
depth a minute later, the longest that a follower showed a version over 2 s old, and the changes of source.

| Followers | Relays lost | Before (7c812a1) | First try (not kept) | Now (662c089) |
|---:|---|---|---|---|
| 110 | At once | 3, 1.3 s, 12 | 3, 0.8 s, 12 | 3, 0.8 s, 12 |
| 110 | Over 6 s | 4, 0.8 s, 5 | 3, 0.8 s, 8 | 3, 0.7 s, 11 |
| 110 | Five times | 4, 1.5 s, 71 | 3, 1.4 s, 87 | 3, 0.9 s, 109 |
| 999 | At once | 5, 0.8 s, 85 | 4, 1.0 s, 153 | 4, 0.8 s, 174 |
| 999 | Over 6 s | 5, 3.8 s, 185 | 4, 1.0 s, 223 | 4, 1.0 s, 257 |
| 999 | Five times | 8, 3.6 s, 604 | 5, 3.4 s, 1,345 | 4, 2.3 s, 1,300 |

Healing about doubles the changes of source. The seeds choose different victims once the tree differs, so a single time says
little. The one change aimed at the times is that a relay whose report is late ranks behind the others, since an orphan calls
after 1.5 s and a dead relay stays listed for 2.5 s. It was not measured by itself.

## What went wrong

The first try made a fresh tree of 999 seven deep, where the old rules made it five.

- A round of advice built on itself: it put followers below a relay that was only on its way up. When that relay did not
  go, they ended deeper than before. A node that has only been sent somewhere is now no place to lift to.
- Advice failed in bulk, always toward the same relay. I put that down to followers still avoiding a relay that had merely not been
  ready when they first called. Such a relay is now avoided for that search alone.
- A follower that had been advised was left alone for 20 s, which kept a third of the fleet out of reach. It is now 6 s, doubling.

The three were changed together.

## Lossy links

One report's loss is too noisy to act on: 0.5% of ten seconds of steps is about seven packets. A body also causes losses of its
own. So only calm reports count, averaged over a minute, with different thresholds in and out. A flat ban would have the primary
feed the whole fleet when its own link is the lossy one, so lossy relays serve once a source feeds twice its limit. The
thresholds are reasoned, and were tried only on simulated figures.

## Left alone

- A follower keeps a relay that is itself loading for as long as its body goes on arriving, however slowly. Looking around
  would have a whole empty fleet call the primary again and again.
- Relays of 0.1.0 pass no advice on, so what is below one moves only with it.
