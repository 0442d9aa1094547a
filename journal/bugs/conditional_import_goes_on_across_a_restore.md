# A conditional import went on across a restore

- **Found by:** the tester of the operator's tools.
- **Showed:** It reported 60,000 records, and 35,424 were in.
- **Cause:** Only plain commits checked, on a connection that may be new, that the earlier ones were kept.
- **Fix:** Both kinds go through that check.
- **Test:** `tests/faults/tools/conditional_import_goes_on_across_a_restore.py`.
