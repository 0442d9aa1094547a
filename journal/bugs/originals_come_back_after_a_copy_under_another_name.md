# Originals came back after a copy under another name

- **Found by:** the tester of the last fixes.
- **Showed:** In a read-only folder, a primary went on from a copy at another path. Its originals were renamed back, and served without an acknowledged commit.
- **Cause:** Memory kept the count only for the copy's path.
- **Fix:** It keeps it for the former path too, as the files do.
- **Test:** `tests/faults/history/originals_come_back_after_a_copy_under_another_name.py`.
