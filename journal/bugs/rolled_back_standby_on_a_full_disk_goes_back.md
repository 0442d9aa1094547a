# Rolled back standby on a full disk goes back

**Found by** the tester of recorded histories.

**How it showed.** A standby's volume was rolled back to a snapshot with little room. In touch with its primary, it served version 2 after version 53.

**Cause.** A standby shows nothing until it has caught up, except on a full disk. There only its witness was asked, which had gone back too.

**Fix.** The primary says how far the seat had synced, or if it does not know, how far the group has committed. A full standby whose log ends before that serves nothing. That missed an image which had every such entry, but had yet to apply some. So a member that shows its store without
catching up also [takes a new restore id](../rollbacks-and-reboots.md#members), unless its machine remembers its witness.

**Test.** `tests/faults/seats/rolled_back_standby_on_a_full_disk_goes_back.py`, and `Quorum.AFullStandbyWhoseImageHasEntriesThatItNeverAppliedReportsItsRollback`.
