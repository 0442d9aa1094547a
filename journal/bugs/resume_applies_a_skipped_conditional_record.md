# `--resume` applied a conditional record that had been skipped

- **Found by:** the tester of known bugs.
- **Showed:** 2,048 bookings were shipped, where an unbroken import ships none.
- **Cause:** The last second's conditional records ran again, after later records of their keys.
- **Fix:** The note is saved before and after each conditional batch, and a batch that has a key twice has IDs that a resume uses again. If those are forgotten, it fails with `UNKNOWN`. Ending a batch at each repeated key would have cost a sync for every second record.
- **Test:** `tests/faults/tools/resume_applies_a_skipped_conditional_record.py`.
