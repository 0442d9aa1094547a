# A restarted full standby understates its lag

- **Found by:** a check of the group's fixes.
- **Showed:** A standby that started on a full disk served its old version with a `lag_ms` of 300 while 12 s behind.
- **Cause:** The fix that lets a full member serve reads. Its lag began at its start, which was harmless while it served only after catching up.
- **Fix:** A version that no primary has dated is as old as its commit time, and never `in_step`.
- **Test:** `tests/faults/group/restarted_full_standby_understates_its_lag.py`.
