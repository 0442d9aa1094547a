# Removal that cannot commit

- **Found by:** a check of the group.
- **Showed:** `group remove` left only a full standby, and every commit hung.
- **Cause:** A member that answered was taken to be able to commit.
- **Fix:** The remaining majority must be able to sync, and must sync a trial entry first.
- **Test:** `tests/faults/group/removal_that_cannot_commit.py`, and `Quorum.NoMemberIsRemovedOnTheWordOfAnIdleOneWhoseDiskIsFull`.
