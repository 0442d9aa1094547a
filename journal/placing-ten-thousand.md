# Placing ten thousand

## The problem

Each hello made the primary rebuild its whole picture of the tree, and rank every relay, on the thread that also replicates commits. [A run of 1,000](0.5.0-full-fleet.md) put that at 19 s for a return among 10,000.

Ten thousand nodes do not fit in the simulator, since each holds a list of all the others. So `tests/fleet/ten_thousand_test.cpp` has a real primary, with real signatures, and models that call it, report and follow its advice.
It adds up the processor time of the primary's loop. There the old code took 6.0 s. The 19 s came from a slower machine, and included a copy of every row for each ship, which these models may not have caused.

## Options

| Option | Verdict |
|---|---|
| Keep the tree up to date from each report | Not built. A node's rank depends on its path and on the clock, and 10,000 reports a second would each pay for that. |
| Gather hellos, and place them once a tick | Not built. Every ship would wait. |
| **Keep one picture for a 32nd as many callers as it has nodes, until the next pulse** | Kept. A fleet of under 64 gets a new one for each caller, as before. |
| Scan all relays for each caller | Kept only for slices, whose order is a hash of both ids. That was SHA-256, and is now two multiplications. |
| **A heap of relays, whose ranks are checked as they come to the top** | Kept. Placing a follower changes the rank of a whole branch, but nearly always for the worse. |

## Each gain

The primary's loop while 2,500 ships return in 2 s. One run each, on a busy machine, where a figure varies by a third. A calm 2 s take 0.07 s, which is included.

| Change | Seconds |
|---|---:|
| Before | 5.96 |
| One picture for many callers, with heaps | 0.90 |
| No check of the signature of a base that is in the primary's own history, unless the caller stays | 0.78; 0.48 by a profile |
| The list's changes are encoded once for all direct followers | **0.37** |

What is left is 0.11 s for signing each ship's voucher, and 0.09 for placing. The models ask for one voucher. A real ship asks for up to two more through its relay, which would bring the whole to about 0.6 s.
Signing on another thread was not built: a voucher must leave before the redirect that closes its link.

## Where a ship goes

Relays now encode their own ships' deltas, so the old rule, of the fewest copies on the path, holds only for snapshots. It had put up to four ships on one relay while thousands were idle. Now each of the 2,500 has a relay of its own.

A relay reports nothing new, so relays of 0.5.0 are ranked alike. **Free** is having the fewest late followers. **Warm** is data that fits three caches, or ten minutes since a restart or a load. The ten minutes are a guess.

## What failed

I dropped the rule that the caller is left out of the picture. A follower that the primary had advised to come was then counted in its load already, and was turned away from the place that was kept for it. A tree of 21 made 84 joins for 38, and never settled.
