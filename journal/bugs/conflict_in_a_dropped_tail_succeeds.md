# Conflict in a dropped tail succeeds

- **Found by:** a check of damage and mending.
- **Showed:** A commit that had got `CONFLICT` was applied when resent, after the primary gave up its log's tail.
- **Cause:** A tail of conflicts passed for a torn write, or for a clean end if it was zeroed.
- **Fix:** The witness notes where the synced log ends. A start that finds less skips a version and marks the IDs before it
  as unknown. A tail that was only torn costs no ID.
- **Test:** `tests/faults/damage/conflict_in_a_dropped_tail_succeeds.py`, and `tests/fleet/mending_test.cpp`.
