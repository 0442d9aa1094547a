# An ECHO behind a commit was not counted

- **Found by:** a check of clients.
- **How it showed:** 40 clients held 588 MB under a budget of 64.
- **Cause:** replies that wait behind a commit had no claim.
- **Fix:** they have one. So have the bytes of `DELTA WRITE`, and a waiting transaction counts in full.
- **Test:** `tests/faults/limits/echo_behind_a_commit_is_not_counted.py`.
