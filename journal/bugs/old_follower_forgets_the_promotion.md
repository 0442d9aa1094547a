# A follower of 0.2.0 confirms for a replaced primary

- Found by: work on promotions.
- Showed: after both restart, the old primary acknowledges a commit under `--sync-followers 1`.
- Cause: 0.2.0 keeps no word of a jump.
- Fix: with a synchronous list, `promote` refuses while a listed follower runs an older release. That was first rejected, as leaving a fleet in mid-upgrade with no failover. But the follower can be upgraded during the outage, and `promote` then passes without `--force`. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/old_followers_are_never_told.py`.
