# The witness wore the system's disk

- Found by: a check of bytes and wear.
- Showed: at 20 commits a second a follower's state directory took 48 GB a day, and its data 9.
- Cause: each version wrote two blocks of slots and synced twice, and each new canary took commits of the file system's journal of its own.
- Fix: one sync a version, slots as single sectors, and a renewal that goes out with the next version. [The options](../a-tally-that-moves-on.md).
- Test: `tests/faults/surroundings/witness_wears_the_system_disk.py`.
