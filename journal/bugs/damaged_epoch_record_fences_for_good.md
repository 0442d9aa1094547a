# Damaged epoch record fences for good

- **Found by:** a check of damage and mending.
- **Showed:** Damage to a run's first record fenced the primary for good, though a follower had every version.
- **Cause:** The replay crossed the hole, and gave the commits beyond it to the previous epoch.
- **Fix:** A hole is crossed only if the epoch beyond it is known: from the data, a later label, a follower, or the witness
  if the hole holds no version and is the only one.
- **Test:** `tests/faults/damage/damaged_epoch_record_fences_for_good.py`, and `tests/fleet/mending_test.cpp`.
