# The copy of a wiped archive restored an old point

- **Found by:** the tester of the operator's tools.
- **Showed:** `verify` called the off-site copy sound, and `restore` took the last point from before the wipe.
- **Cause:** Ids start again in an empty directory. Readers ordered files, and found parents, by id alone.
- **Fix:** A reader finds a parent by its whole name, checks that the delta goes on from that very state, and orders by version where ids have started again. See [the design](../order-in-an-archive.md).
- **Test:** `tests/faults/tools/copy_of_a_wiped_archive_restores_an_old_point.py`.
