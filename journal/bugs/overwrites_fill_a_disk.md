# Overwrites filled a tight disk, and then even a delete was refused

- **Found by** a check of full disks.
- **How it showed.** With 60 MB of data and 8 MB to spare, every commit got `NOSPACE` after 2,800 overwrites.
- **Cause.** Nothing kept room for the checkpoint and the cleaner.
- **Fix.** A commit must leave a reserve, which deletes may use a part of, and the cleaner goes on while a commit waits. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/overwrites_fill_a_disk.py`, and `FullDisk.ADeleteGetsAStoreOutOfADiskThatItFilled`.
