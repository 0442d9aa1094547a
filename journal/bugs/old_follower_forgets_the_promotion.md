# A follower of 0.2.0 confirms for a replaced primary (K9, open)

- Found by: the developer of promotions.
- Showed: after both restart, the old primary acknowledges a commit under `--sync-followers 1`.
- Cause: 0.2.0 keeps a jump only in memory.
- Fix: none that this release can make. The old primary and that follower have the same bytes as if nobody had been promoted. Not counting such followers would stop commits when the primary is upgraded first, and refusing the promotion would leave a fleet in mid-upgrade with no failover. It ends with the follower's upgrade.
- Test: `tests/faults/promotion/old_follower_forgets_the_promotion.py`.
