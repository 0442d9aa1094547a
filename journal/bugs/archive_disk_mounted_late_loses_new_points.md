# An archive's disk that was mounted late lost the new points

- **Found by:** the tester of faults that other systems had.
- **Showed:** The archiver wrote low ids into the real archive. `restore` took an old point, and the next start expired the new ones.
- **Cause:** The writer asked only whether some lock file had the name.
- **Fix:** Before each plan, and before a file gets its name, it checks that the lock there is held. Otherwise it exits. Archives that are already mixed are read in order.
- **Test:** `tests/faults/tools/archive_disk_mounted_late_loses_new_points.py`.
