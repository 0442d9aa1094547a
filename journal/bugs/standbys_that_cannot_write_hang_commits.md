# Standbys that cannot write hang commits

- **Found by:** a check of the group.
- **Showed:** With one standby down and the other full, commits hung and the primary said `serving`.
- **Cause:** Any answer counted toward the majority.
- **Fix:** A standby says why it cannot sync, and the primary refuses commits without [a majority that can](../who-can-write.md).
- **Test:** `tests/faults/group/standbys_that_cannot_write_hang_commits.py`, and `Quorum.CommitsAreRefusedWhileNoMajorityCanSyncAndReadsGoOn`.
