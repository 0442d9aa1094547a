# Conflict undone by log damage

- **Found by:** a check of damage and mending.
- **Showed:** After one bad sector in the log, 8 of 20 commits that had got `CONFLICT` were applied when resent with `SINCE`.
- **Cause:** A hole was measured in versions, and a conflict takes none.
- **Fix:** Crossing any hole marks the IDs before its end as unknown.
- **Test:** `tests/faults/damage/conflict_undone_by_log_damage.py`, and `tests/fleet/mending_test.cpp`.
