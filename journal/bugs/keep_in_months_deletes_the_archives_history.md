# `--keep 6M` deleted the archive's history

- **Found by:** the tester of known bugs.
- **Showed:** It was read as six minutes.
- **Cause:** Units are read in any case.
- **Fix:** No option takes a time that ends in `M`.
- **Test:** `tests/faults/tools/keep_in_months_deletes_the_archives_history.py`.
