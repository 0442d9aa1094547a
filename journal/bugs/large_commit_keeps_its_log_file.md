# A large commit's log file stayed, and its repeat was refused

- **Found by:** a check of clients on short disks, which saw it once.
- **Showed:** After a 26 MB commit and its checkpoint, the same commit got `NOSPACE` for good.
- **Cause:** The log's last file is never removed, and only a record began the next one. That record was refused for lack of the room that the file took.
- **Fix:** On a short disk, or when a commit lacks room, a log with nothing to replay leaves a large last file for a new one.
- **Test:** `FullDiskLog` in `tests/replica/full_disk_test.cpp`.
