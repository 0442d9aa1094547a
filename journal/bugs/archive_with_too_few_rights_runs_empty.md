# An archiver with too few rights ran empty

- **Found by:** the tester of known bugs.
- **Showed:** It warned, and ran on with no point.
- **Cause:** Only a wrong password counted as a mistake.
- **Fix:** So do `NOPERM` and `READONLY`.
- **Test:** `tests/faults/tools/archive_with_too_few_rights_runs_empty.py`.
