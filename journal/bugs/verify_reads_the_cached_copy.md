# Verify reads the cached copy

- **Found by:** a check of damage and mending.
- **Showed:** `verify` called a backup sound that was damaged on its disk, and likewise a log.
- **Cause:** Only the data file's cached copy was dropped.
- **Fix:** It is dropped for a backup, and for the logs, headers and staging note before the store is opened.
- **Test:** `tests/faults/damage/verify_reads_the_cached_copy.py`.
