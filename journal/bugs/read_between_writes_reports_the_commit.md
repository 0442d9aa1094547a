# A read between writes reports the commit's version

- **Found by:** review.
- **Showed:** `MULTI`, `SET a`, `READ a b`, `SET b` gave the old `b` under the version that has the new one.
- **Cause:** A read took the label of the commit as soon as that had one edit.
- **Fix:** After an edit and before the last write, the version is nil. Refusing such reads would break Redis's transactions, and 0 would pass for a version that goes back.
- **Test:** `test_a_read_between_writes_reports_no_version`.
