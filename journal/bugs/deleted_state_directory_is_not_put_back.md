# Deleted state directory is not put back

- **Found by:** a check of the group.
- **Showed:** A member said that every file was back, and lost its log at the restart.
- **Cause:** Only locked files are guarded outside the directory, and the marks were not locked.
- **Fix:** They are locked, so they are put back too, and no answer rests on a deleted one.
- **Test:** `tests/faults/group/deleted_state_directory_is_not_put_back.py`.
