# Small range deletes take the reserve

- **Found by:** a check of clients on short disks.
- **Showed:** After about 100 of them on a full disk, even a delete of everything got NOSPACE.
- **Cause:** Any range delete could use the last of the reserve, as if it freed whole segments.
- **Fix:** Only one that drops two segments of pages, or half of the tree, may.
- **Test:** `tests/faults/full-disks/small_range_deletes_fill_a_disk_for_good.py`.
