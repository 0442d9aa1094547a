# The furthest abandoned file had only a slice

- **Found by:** the tester of known bugs.
- **Showed:** The manual's procedure brought back 1 of 51 records.
- **Cause:** Nothing said that the file was a slice's.
- **Fix:** Its name does, and the manual says to import it after the furthest whole one.
- **Test:** `tests/faults/history/furthest_abandoned_file_has_only_a_slice.py`.
