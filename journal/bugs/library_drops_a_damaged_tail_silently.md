# The library drops a damaged tail and reuses its version

- **Found by:** a check of the library.
- **Showed:** It opened with 99 of 100 commits, and gave version 101 out again.
- **Cause:** Without a witness, a damaged last record looks like a torn one.
- **Fix:** It has a witness: journal/library-witness.md.
- **Test:** `tests/faults/library/library_drops_a_damaged_tail_silently.py`, and `tests/library/lost_commits_test.cpp`.
