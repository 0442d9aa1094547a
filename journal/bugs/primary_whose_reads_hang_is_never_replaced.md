# Primary whose reads hang is never replaced

- **Found by:** a check of hung disks.
- **Showed:** No commit and no takeover for 44 s, with the primary's reads hung inside a condition.
- **Cause:** A rehearsal counted as progress for as long as it lasted.
- **Fix:** It counts only while pages are being read, so the primary gives way after 10 s.
- **Test:** `tests/faults/hung-disks/primary_whose_reads_hang_is_never_replaced.py`.
