# The archive stayed with a primary that was passed over

- **Found by:** the tester of the operator's tools.
- **Showed:** It took no new commit, gave its age as 1 s, and a later undo left 200 bad values.
- **Cause:** The archiver moved on only after an error, and believed any primary's lag of 0.
- **Fix:** `lag_of` gives no lag for a primary without a majority, or a fenced one. The archiver then counts itself no fresher, and goes to the next node.
- **Test:** `tests/faults/tools/archive_stays_with_a_passed_over_primary.py`.
