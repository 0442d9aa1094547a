# `verify` passed a log that had lost commits

- **Found by:** the tester of the operator's tools.
- **Showed:** It said sound, and the primary then answered `FENCED`.
- **Cause:** It took any torn end for harmless, and never read the witness.
- **Fix:** It compares the version with the witness's, for a library's directory too.
- **Test:** `tests/faults/tools/verify_passes_a_log_that_lost_commits.py`.
