# A node does not start on a full XFS disk

- **Found by:** a check of the library's fixes.
- **Showed:** The second restart exited.
- **Cause:** The first had given up its seal, and making a new one at the start had to succeed.
- **Fix:** Lack of room for a seal is no error, and it is tried again later.
- **Test:** `tests/faults/full-disks/full_disk_second_restart_fails.py`.
