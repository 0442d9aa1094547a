# A follower could not replay a purge

- **Found by:** the tester of the store.
- **Showed:** After a kill it called its sound log damaged, and went back behind what it had shown.
- **Cause:** It logs the leaf patches that it makes, with no bound, but read them with the limit for a source's, 24 MiB.
- **Fix:** Patches only save reads, so the replay does without any that it cannot unpack. That also opens such a log of 0.4.0.
- **Test:** `tests/faults/recovery/follower_cannot_replay_a_purge.py`.
