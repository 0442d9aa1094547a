# Conflicts take the reserve

- **Found by:** a check of clients on short disks.
- **Showed:** After 130,000 conflicts with IDs on a full disk, no delete was taken.
- **Cause:** A conflict was logged with no look at the room.
- **Fix:** It needs the room that a put does.
- **Test:** `tests/faults/full-disks/conflicts_fill_a_disk_for_good.py`.
