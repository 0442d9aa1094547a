# A version changed its commit time

- **Found by:** the tester of the store.
- **Showed:** After a kill, an empty version's time was 55 s later on the primary than on its follower.
- **Cause:** The committer kept the last time for such a version, and the replay took the record's.
- **Fix:** The committer takes the record's too.
- **Test:** `tests/faults/recovery/version_changes_its_commit_time.py`.
