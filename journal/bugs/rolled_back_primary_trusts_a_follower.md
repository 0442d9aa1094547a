# A rolled-back primary trusts a follower

- **Found by:** reading the guarantees.
- **Showed:** It gave versions out twice, with no follower or beside one that had missed the lost commits too.
- **Cause:** It skipped only if it knew followers and heard none.
- **Fix:** [It skips at every start](../skipping-ahead.md#nobody-counts-as-reached).
- **Test:** `tests/faults/old-disks/rolled_back_primary_trusts_a_follower.py`.
