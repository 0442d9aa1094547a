# Older log file deleted after crash

- **Found by:** a check of damage and mending.
- **Showed:** A deleted older log file was not put back, and later stopped all writes.
- **Cause:** The guard keeps only files that were opened, and a start opened only those that it replayed.
- **Fix:** A log opens all its files when it resumes.
- **Test:** `tests/faults/damage/older_log_file_deleted_after_crash.py`.
