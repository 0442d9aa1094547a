# A full disk stopped taking single deletes

- **Found by:** a check of clients on short disks.
- **Showed:** After about 40 scattered DELs, no more were taken. A large DELRANGE was.
- **Cause:** Each DEL writes a page and frees part of one. Their share of the reserve was gone before any segment was 5% waste, which the cleaner asked for.
  And much of what they wrote was waste in the segments that were still being filled, which it never looked at.
- **Fix:** Puts leave 4% of the tree in room and waste together. On a cramped disk a wasteful open segment is closed, and the cleaner takes any segment that is sparser than the average: journal/one-room.md.
- **Test:** `tests/faults/full-disks/full_disk_stops_taking_deletes.py`, `library_on_a_disk_that_it_filled.py` beside it, and `ScatteredDeletesAreTakenUntilPutsFitAgain` in `tests/replica/full_disk_test.cpp`.
