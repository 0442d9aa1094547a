# A refusal on a full disk took up to 29 s

- **Found by** a check of full disks.
- **How it showed.** With two free blocks on ext4, a commit waited 10 to 29 s for `NOSPACE`.
- **Cause.** The wait was 500 polls, and each repeated a write that ext4 is slow to refuse.
- **Fix.** The wait goes by the clock. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/nospace_takes_many_seconds.py`. Its disk of 200 MB came to get checkpoints during the load, whose free
  segments then took the timed commits. So `nospace_takes_many_seconds_with_no_free_segment.py` has 400 MB, and goes on until three refusals: 0.5 s, and mostly 10 to 21 s on 0.2.0.
