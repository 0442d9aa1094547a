# Verify fails on a read-only mount

- **Found by:** a check of the operator's tools, as a lead.
- **Showed:** `verify` exited with 1, "Read-only file system".
- **Cause:** Opening a store takes its files for writing, and tidies up: it mends a header's copy, trims `ids.*` and drops
  an outdated `staging`.
- **Fix:** `verify` opens the store through a view of the disk that drops every change. A flag in the store would have had
  to be heeded at each of those places, and at any new one.
- **Test:** `tests/faults/damage/verify_fails_on_a_read_only_mount.py`.
