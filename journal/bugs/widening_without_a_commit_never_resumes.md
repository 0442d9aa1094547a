# A slice's new range never resumed

- **Found by** the tester of "slices and ships".
- **How it showed:** 600 kB started from byte 0 at each contact if nothing had been committed.
- **Cause:** An offer at the same version counted as no gain.
- **Fix:** A later definition is a gain too.
- **Test:** `tests/faults/links/widening_without_a_commit_never_resumes.py`.
