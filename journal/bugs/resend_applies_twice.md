# Resend applies twice

- **Found by:** the tester of damage and mending.
- **Showed:** Without `SINCE`, one ID got `CONFLICT` and then a version. Another was applied again after a promotion, a restore or damage to `ids.*`.
- **Cause:** A conflict was logged only with `SINCE`. Only the primary's store had the IDs.
- **Fix:** Every conflict with an ID is remembered. The newest IDs that lack `SINCE` go to every follower and into backups, and a primary takes
  them back at its start. [ids-across-a-promotion.md](../ids-across-a-promotion.md) has the design, and why an ID that no node has cannot be helped.
- **Test:** `tests/faults/damage/resend_*.py`, of which `resend_of_a_forgotten_id_applies_twice` is expected to fail, and `shared_ids_test.cpp` in `tests/fleet` and `tests/replica`.
