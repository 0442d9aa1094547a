# Originals come back after a run on copies under other names

- **Found by:** a check of the shared IDs.
- **Showed:** The primary served without acknowledged commits.
- **Cause:** The count was left only under the new name.
- **Fix:** A node that goes on in the run in which it was moved leaves it under the former name too. After a restart it no longer knows that name.
- **Test:** `tests/faults/old-disks/primary_moved_back_from_another_path.py`.
