# A cleaner by the time of access let the originals back

- **Showed:** `find -atime` removed the only note of a copy from `/var/tmp`, and the original then served without the copy's commit.
- **Cause:** [Both times were the year 2100](originals_come_back_after_var_tmp_was_cleaned.md). `relatime` resets a time of access that is not later than the time of modification, so the node's own first read undid it.
- **Fix:** The time of access is a day later, also where times end in 2038. The file gets `FS_NOATIME_FL`, for `strictatime`. A start dates its notes again if they have aged, which mends those of 0.5.0. The links in `/dev/shm` get the same times.
- **Rejected:** `O_NOATIME`, which covers only the owner's own reads, and no backup program.
- **Care:** Dating a note moves its time of change, which tells a library's witness whether the note is later than itself. So only a witness that has the highest count does it.
- **Left:** A cleaner that goes by the time of change alone, and `strictatime` on a file system without the flag. A `.vacant` note that 0.5.0 left is not dated again, since the copy no longer knows its former path.
- **Test:** `tests/faults/history/cleaner_by_access_time_lets_the_originals_back.py`.
