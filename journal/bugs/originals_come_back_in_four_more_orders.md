# Originals come back in four more orders

- **Found by:** the tester of the notes.
- **Showed:** An original that was renamed back served without its copy's commit. A primary's copy came from a backup, or was restored before the rename. A library's was from before a move or a restore.
- **Cause:** [Such a copy leaves no note that the original heeds](../originals-and-notes.md#what-the-tester-still-found).
- **Fix:** None. [The attempt](../originals-and-notes.md#an-attempt-at-the-four-orders) hung or fenced ordinary restores. They are part of the known issue `originals-back`.
- **Tests:** `originals_come_back_after_a_replacement_in_another_folder.py` and `librarys_originals_come_back_after_an_older_backup.py` in `tests/faults/history`, expected to fail.
