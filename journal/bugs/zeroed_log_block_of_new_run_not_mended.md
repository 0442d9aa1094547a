# Zeroed log block of new run not mended

- **Found by:** a check of damage and mending.
- **Showed:** A zeroed block that held all of the last run's records fenced the primary beside a follower that had them.
- **Cause:** Data that ended in an earlier run was taken for an old copy.
- **Fix:** The witness notes the change time of the key file. If that is the same, the directory is no copy, and is mended.
- **Test:** `tests/faults/damage/zeroed_log_block_of_new_run_not_mended.py`.
