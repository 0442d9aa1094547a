# A full group takes no delete

- **Found by:** work on the group's quorum, from a gap noted in [one room](../one-room.md), and a check of the group's fixes.
- **Showed:** Once new keys had filled all three disks, every commit got NOSPACE for good, deletes too.
- **Cause:** A rehearsal did not count against the disk's room, and 64 MiB of applied entries were kept however short it was.
- **Fix:** A commit must fit on the primary and a majority, with a reserve. Applied entries give way.
- **Test:** `tests/faults/group/full_group_takes_no_delete.py`, `group_filled_by_its_data_takes_no_delete.py` beside it, and `Quorum.CommitsStopShortOfAMajoritysRoomAndADeleteIsTakenThen`.
