# A follower that was behind never asked for a repair

Found by the tester of whole followers and relays. On a link slower than the churn, a damaged page still gave `CORRUPT` after 75 s and a dozen deltas.

**Cause.** A follower asked for a repair only with no transfer under way, and its source began each body before the last was applied.

**Fix.** A damaged follower declines a body that follows straight on a delta, and asks again. The answer is a delta with the repair in it, so it loses only a round trip and the overlap.

**Still open.** The lead saw it again in one run of about fifteen, beside a whole CI: seven deltas in 75 s, and no repair. Ten more runs did not repeat it, so the cause is a guess. If a delta is applied just before
the next begins, the follower declines nothing, and its review may never fall into the gap. The script is an expected failure again.

**Test.** `tests/faults/transfers/follower_that_is_behind_never_asks_for_a_repair.py`.
