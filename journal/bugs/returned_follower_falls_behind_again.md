# A returned follower falls behind again

- **Found by:** a tester of followers on slow disks.
- **Showed:** It got in step by a delta, and fell behind again about 10 s later. On a busy machine it did so in three runs of three.
- **Cause:** The delta's waste began a pass of the cleaner, and steps waited for its steps. A stack trace of every eleventh read showed 1,700 a second for single patches. The cleaner asks the system to read
  them ahead, and then reads each by itself. The script's disk keeps nothing that is read ahead, so each was an operation.
- **Fix:** Patches that lie less than 4 kB apart are read as one. That leaves 300 to 460 reads a second for them, and costs a disk with a cache no further block.
- **Not chosen:** Keeping the windows that a walk reads ahead. They would need memory outside the cache, and must follow each write.
- **Test:** `ColdCommit.PatchesThatLieTogetherAreReadTogether`, and `tests/faults/transfers/returned_follower_falls_behind_again.py`.
