# An undo brought back what a restore had abandoned

- **Found by:** the tester of the operator's tools.
- **Showed:** Undoing five writes overwrote 200 good values with an earlier mistake.
- **Cause:** A point was chosen by its number, whatever its history.
- **Fix:** The point must be an ancestor of the named version. `diff` also asks the node, since the archive may not have seen the restore.
- **Test:** `tests/faults/tools/undo_brings_back_what_a_restore_abandoned.py`.
