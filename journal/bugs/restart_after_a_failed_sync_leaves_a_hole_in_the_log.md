# A restart after a failed sync left a hole in the log

- **Found by:** the tester of the store.
- **Showed:** The kernel dropped an unwritten record during the replay. 20 later acknowledged commits lay behind a hole, and were lost at the next kill.
- **Cause:** Recovery read the unproven tail a second time, and wrote back whatever it got.
- **Fix:** It keeps the bytes that it replayed, and writes those. The same code serves `entries.*`, `ids.*` and the library.
- **Test:** `tests/faults/recovery/restart_after_a_failed_sync_leaves_a_hole_in_the_log.py`, and `Recovery.TheUnprovenTailIsWrittenAgainAsItWasReplayed`.
