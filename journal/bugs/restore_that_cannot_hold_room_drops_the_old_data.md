# A restore that could not hold room dropped the old data

- **Showed:** On ext3, `restore --from` exited with 4 when the disk filled meanwhile, and the node had nothing to serve.
- **Cause:** It erased the old data and then [held the room](another_program_takes_a_restores_room.md), and never asked whether that had worked.
- **Fix:** It first tries to hold the room that it needs beyond the old data's. If that fails, for the file system or a quota, it builds the new store in a folder inside the directory, and swaps the files at the end.
  The swap is `destroy_store` backwards: the data file comes first, marked as discarded, and the headers last. So a crash leaves only states that were handled already.
- **Rejected:** Writing zeros to hold the room. It writes everything twice, and holds nothing on a file system that copies on write.
- **Cost:** There, a backup that fits only in place of the old data is refused until the operator deletes that.
- **Test:** `tests/faults/full-disks/restore_that_cannot_hold_room_drops_the_old_data.py`. The simulated disk cannot hold room either, so its restores crash in the swap.
