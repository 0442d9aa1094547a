# Restore erases the data for a backup that is too large

- **Found by:** a check of the operator's tools, as a lead.
- **Showed:** `restore --from` exited with 4, and the follower then had nothing to serve.
- **Cause:** The old store is removed first, so that no room for two copies is needed, and nothing compared the sizes.
- **Fix:** The pass that verifies the backup also compresses its pages as a new store would. If that, a 32nd more and 1 MiB exceed the
  free space and what the old store occupies, it refuses. The pages' full size would have been a cheaper bound, but it is
  several times too large for data that compresses. The backup's own size is too small. The restore now
  [holds that room](another_program_takes_a_restores_room.md).
- **Test:** `tests/faults/full-disks/restore_erases_data_for_a_backup_too_large.py`.
