# A shorter `--keep` made an idle archive look damaged

- **Found by:** the tester of the operator's tools.
- **Showed:** `verify` exited 3 for a file that had expired.
- **Cause:** The newest file still promised the points of the longer `--keep`.
- **Fix:** The writer keeps what that file promises, until there is a newer one.
- **Test:** `tests/faults/tools/shorter_keep_makes_an_archive_damaged.py`.
