# A rolled-back follower on a full disk kept its restore id

- **Found by:** the tester of recorded histories.
- **Showed:** It logged a new id, and went on serving the older version under the old one.
- **Cause:** The id needed a record in the log.
- **Fix:** It is taken before the first read, and needs only the witness, whose room is set aside.
- **Test:** `tests/faults/history/rolled_back_follower_on_a_full_disk_keeps_its_restore_id.py`, and `StartUp.ANewRestoreIdNeedsNoRoomAndKeepsAHalfReceivedBody`.
