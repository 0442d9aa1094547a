# The archive of a passed-over primary said that it was current

- **Found by:** the tester of upgrades and monitoring.
- **Showed:** Its age stayed under 1 s with no new points.
- **Cause:** As archive_stays_with_a_passed_over_primary.
- **Fix:** The same.
- **Test:** `tests/faults/tools/archive_of_a_passed_over_primary_says_it_is_current.py`.
