# Directories that are renamed back go unnoticed

- **Found by:** a check of the core.
- **Showed:** A cut-off follower went from version 3 back to 2, and to a restore id that it had left. A primary served without acknowledged commits.
- **Cause:** The node ran on copies, so the originals know nothing of that run.
- **Fix:** It was first held to have none, since the originals look as after a rename aside and back. That overlooked the directories above them. A node that goes on from a copy now leaves a count there.
- **Test:** `witness_moved_back.py` and `primary_moved_back.py` in `tests/faults/old-disks`.
