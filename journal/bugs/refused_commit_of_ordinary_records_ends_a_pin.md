# A refused commit of ordinary records ended a pin

- **Found by:** a check of the clients.
- **How it showed:** 30 MB of 1 kB records got `NOSPACE` with 40 MB free, and the pin `EXPIRED`.
- **Cause:** the estimate of its need left out the pages of values of up to 16 KiB, since the fix for commits of long keys.
- **Fix:** as for [a scattered commit](scattered_commit_ends_a_pin_for_nothing.md).
- **Test:** `tests/faults/full-disks/refused_commit_of_ordinary_records_ends_a_pin.py`.
