# Commit IDs filled a disk for good

- **Found by** a check of full disks.
- **How it showed.** After 2.6 million overwrites with IDs, 39 MB of `ids.*` had taken all the room.
- **Cause.** The window kept 13.6 million slots whatever the room.
- **Fix.** The oldest saved IDs give way to the margin that overwrites need, and the header says from which version on they are complete. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/commit_ids_fill_disk_for_good.py`, and `FullDiskIds.AreLetGoEarlyAndTheirResendsThenGetUnknown`.
