# Full standby is not no space

- **Found by:** a check of the group.
- **Showed:** A full standby said `catching_up`.
- **Cause:** Only the store's trouble set the state, and not that of the group's log.
- **Fix:** Both do.
- **Test:** `tests/faults/group/full_standby_is_not_no_space.py`, and `Quorum.CommitsAreRefusedWhileNoMajorityCanSyncAndReadsGoOn`.
