# Resend applies twice

- **Found by:** the tester of damage and mending.
- **Showed:** Without `SINCE`, one ID got `CONFLICT` and then a version. Another was applied again after a clean promotion.
- **Cause:** A conflict was logged only with `SINCE`. Followers are sent no IDs.
- **Fix:** Every conflict with an ID is now remembered. The promotion is still open: a promoted follower cannot tell a
  forgotten ID from a new one, since both are the same bytes, so it needs the IDs sent to it beforehand.
- **Test:** `tests/faults/damage/resend_applies_twice.py`, which still fails, and `tests/store/commit_ids_test.cpp`.
