# Directories that are renamed back go unnoticed

- **Found by:** the tester of the core.
- **Showed:** A cut-off follower went from version 3 back to 2, and to a restore id that it had left.
- **Cause:** The node ran on copies, so the originals know nothing of that run.
- **Fix:** None is possible. The originals have the same bytes and times as after being renamed aside and back with no run between, which must raise no alarm, and a follower with no link must serve. The primary's note tells it once it has a link.
- **Test:** `tests/faults/old-disks/witness_moved_back.py`.
