# Log cut short goes unnoticed

- **Found by:** a check of damage and mending.
- **Showed:** A log file was emptied under large commits, which were acknowledged and then lost in a crash.
- **Cause:** The guard compared sizes only after the sync, when the next write had made the file long again.
- **Fix:** It also compares them before each write, and the log reads its last check word back after one.
- **Test:** `tests/faults/damage/log_cut_short_goes_unnoticed.py`.
