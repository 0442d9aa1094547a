# An archive of a node of 0.3.0 had no revocations

- **Found by:** the tester of the operator's tools.
- **Showed:** A relay that was restored from it fed a revoked token.
- **Cause:** 0.3.0 puts revocations only in a backup, and the archiver asked it for deltas.
- **Fix:** The archiver refuses such a node, and its code for one is gone.
- **Test:** `tests/faults/tools/archive_of_the_last_release_has_no_revocations.py`.
