# A follower destroyed files named inbox and traffic

- **Found by:** the tester of known bugs.
- **Showed:** Started in the wrong folder, it overwrote a person's files.
- **Cause:** The list of names that a node replaces lacked them.
- **Fix:** It has them, and `slice`.
- **Test:** `tests/faults/recovery/follower_destroys_files_named_inbox_and_traffic.py`.
