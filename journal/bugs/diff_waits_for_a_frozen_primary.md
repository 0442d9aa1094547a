# `diff` waits for a frozen primary

- **Showed:** It waited out its whole timeout, though the group had a new primary after a second.
- **Cause:** Only an error began the search for one.
- **Fix:** So does a reply that takes over a second. Only a later term ends the wait, so a slow primary keeps its time.
- **Test:** `tests/faults/bulk/diff_waits_for_a_frozen_primary.py`.
