# A short outage left a follower behind for good

Found by the tester of failures at scale. With small edits to long records and a commit of 5 MB every 10 s, a follower took delta after delta once its link had been silent for 15 s.

**Cause.** A change too large for a step left a gap in the chain, and any gap ahead ruled out all kept steps. The delta had whole values, so it lasted past the next gap.

**Fix.** While a late follower is before a gap, the source keeps a body that leads over just that gap, and makes one if no follower in step has had it made. The steps and those bodies are weighed against a delta together. See [gaps-in-the-steps.md](../gaps-in-the-steps.md).

**Test.** `Gaps.InTheStepsLeaveNoFollowerBehindAfterAnOutage`, and `tests/faults/transfers/short_outage_leaves_a_follower_behind_for_good.py`.
