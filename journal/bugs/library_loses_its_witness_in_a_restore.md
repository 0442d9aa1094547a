# The library loses its witness during a restore

- **Found by:** a check of the library's fixes.
- **Showed:** Version 12 was given out twice.
- **Cause:** An empty database at the same path replaced the witness, and a backup opened in place took it along.
- **Fix:** One witness for each database and path.
- **Test:** `tests/faults/library/library_loses_its_witness_in_a_restore.py`.
