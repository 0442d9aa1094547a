# The archive stayed on a standby that was cut off

- **Found by:** the tester of upgrades and monitoring.
- **Showed:** There were no points while the cut lasted.
- **Cause:** The archiver moved on only after an error.
- **Fix:** It also moves on from a node that lags by over 5 s.
- **Test:** `tests/faults/tools/archive_stays_on_a_cut_off_standby.py`.
