# A killed primary that had skipped beyond its successor never rejoins

- **Found by:** the history checker's `earlier_jump`.
- **How it showed:** as a follower it stayed `diverged`, and asked for nothing more.
- **Cause:** the successor skipped just past the last header that it had signed, which a kill leaves behind its data. And a snapshot
  from before the skip was shared with it. Either target was too low, and so looked like a fork.
- **Fix:** the successor skips 2^24 versions further, and shares no snapshot across a skip.
- **Test:** `tests/faults/old-disks/killed_primary_that_had_skipped_never_rejoins.py`.
