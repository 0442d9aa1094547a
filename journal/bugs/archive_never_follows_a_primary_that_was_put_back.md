# The archive never followed a primary that was put back

- **Found by:** the tester of the operator's tools.
- **Showed:** After a restore was taken back, there were no more points.
- **Cause:** Both node and writer refused a history that the archive's newest point had abandoned.
- **Fix:** The writer follows it once it has a higher version and the primary's restore id is past the archive's last jump.
- **Test:** `tests/faults/tools/archive_never_follows_a_primary_that_was_put_back.py`.
