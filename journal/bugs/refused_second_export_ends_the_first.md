# A refused second export ended the first

- **Found by:** the tester of the operator's tools.
- **Showed:** The first got `EXPIRED`.
- **Cause:** The earlier export's pin was released before the file's lock was taken.
- **Fix:** The lock comes first.
- **Test:** `tests/faults/tools/refused_second_export_ends_the_first.py`.
