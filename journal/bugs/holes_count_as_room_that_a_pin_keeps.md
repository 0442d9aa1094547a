# Holes counted as room that a pin keeps

- **Found by:** fixing [the scattered commit](scattered_commit_ends_a_pin_for_nothing.md).
- **How it showed:** after a large delete, a commit that needed over 80 MB of a disk with 35 MiB free ended a pin of 3 MiB, and got `NOSPACE` all the same.
- **Cause:** what ending the pins might free was taken as the file's length less its live records, which includes its holes and its free segments.
- **Fix:** only segments that occupy the disk, and that are not counted as room already, go into it.
- **Test:** `tests/faults/full-disks/holes_count_as_room_that_a_pin_keeps.py`.
