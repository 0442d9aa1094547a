# A follower that was behind never asked for a repair

Found by the tester of whole followers and relays. On a link slower than the churn, a damaged page still gave `CORRUPT` after 75 s and a dozen deltas.

**Cause.** A follower asked for a repair only with no transfer under way, and its source began each body before the last was applied.

**First fix.** A damaged follower declined a body that began while a delta was still being applied. The developer then saw the bug again, in one run of about fifteen.

**Second cause.** Where the link's buffers hold over 2 s, the source waits until a delta has been applied before it begins the next. The gap was then about 1 ms, and the follower looked only every 100 ms.
A trace showed that in two runs of two, once the script's link had a larger buffer. As it was written, the system's own sizing of buffers presumably decided.

**Fix.** A damaged follower declines any body but the first after its Ask, unless a repair or a snapshot is still being applied. It asks again, and the answer is a delta with the repair in it. That costs a round trip and the overlap.

**Test.** `Fleet.AFollowerThatGoesFromDeltaToDeltaAsksForItsRepairAfterTheNext`, and `tests/faults/transfers/follower_that_is_behind_never_asks_for_a_repair.py`.
