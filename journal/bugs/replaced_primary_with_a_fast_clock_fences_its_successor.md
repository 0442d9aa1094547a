# A replaced primary with a wrong clock fences its successor

- **Found by:** the history checker's `earlier_jump`, after `slow_clock`.
- **How it showed:** both primaries were fenced, and the fleet stood still.
- **Cause:** an epoch's id had the number of skipped versions in 14 bits. After a huge skip, the rounding was more than the time
  between the two jumps.
- **Fix:** the id names its history's last jump instead. See [skipping ahead](../skipping-ahead.md).
- **Test:** `tests/faults/old-disks/replaced_primary_with_a_fast_clock_fences_its_successor.py`.
