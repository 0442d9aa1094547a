# One refused commit switched the cleaner off

- **Found by** a check of full disks.
- **How it showed.** 80 s after a delete the directory still had 106 MB for 10 MB of data, and the commit was still refused.
- **Cause.** The cleaner rested while any write had last found the disk full, and only a commit could clear the log's flag.
- **Fix.** It rests only behind a checkpoint that lacks room, and a commit that lacks room starts a pass. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/refused_commit_stops_the_cleaner.py`.
