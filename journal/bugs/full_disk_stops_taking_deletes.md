# A full disk stops taking single deletes

- **Found by:** the tester of clients on short disks.
- **Showed:** After about 40 scattered DELs, no more were taken. A large DELRANGE was.
- **Cause:** Each DEL writes a page and frees part of one. Their share of the reserve is gone before any segment is sparse enough for the cleaner to gain from.
- **Fix:** None yet, and none was tried.
- **Test:** `tests/faults/full-disks/full_disk_stops_taking_deletes.py`, expected to fail.
