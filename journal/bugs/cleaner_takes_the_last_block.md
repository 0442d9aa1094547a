# The cleaner took the last block

- **Found by:** work on the room, with scattered deletes on a full disk of 300 MB whose keys had come in random order. It showed in one of two such runs.
- **Showed:** After about 11,000 deletes the disk had no free block, and all of the next 1.1 million were refused.
- **Cause:** A pass counted the records that it moves, and not their parents. The 700 leaves of one segment had as many, about 3 MB, so the checkpoint that would have freed the segment did not fit.
- **Fix:** A step is only as large as its checkpoint has room for, and a pass that runs out is given up. Commits leave room for one segment's parents, and for the headers.
  A large range delete may take half of what the cleaner leaves.
- **Failed:** choosing fewer victims, so that their parents fit. Passes of one segment lost more than they gained, and the conversion of bare pages stopped early.
- **Test:** `Overwrites.LeaveTheCleanerNoWayToTakeTheLastBlock` in `tests/store/cleaner_test.cpp`.
