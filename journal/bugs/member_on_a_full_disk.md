# Member on a full disk

- **Found by:** a check of the group.
- **Showed:** A former primary with a full disk answered no reads, and did not start again.
- **Cause:** It showed nothing until it had caught up, which it could not, and each start had to write.
- **Fix:** A full standby that hears a primary shows what it has, and a start puts its writes off until there is room.
- **Test:** `tests/faults/group/member_on_a_full_disk.py`, and `Quorum.AFullPrimaryStaysUnlessAnotherCouldTakeOver`.
