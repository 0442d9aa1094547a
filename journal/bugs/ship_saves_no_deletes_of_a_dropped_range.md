# A ship saved no deletes of a range that it lost

- **Found by:** the tester of slices and ships.
- **Showed:** Its file had an abandoned commit's put, and no trace of its delete.
- **Cause:** Deletes were found by the new tree's keys, and that tree lacks the range.
- **Fix:** Each changed gap of a dropped range is saved as `maybe_deleted`. Neither tree has the deleted keys, so it cannot name them.
- **Test:** `tests/faults/history/ship_saves_no_deletes_of_a_dropped_range.py`.
