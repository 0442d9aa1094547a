# A relay that could not save a revocation fed the thief

- **Found by:** the tester of the operator's tools.
- **Showed:** A relay with no free inodes heard of a revocation and stayed in step. Restarted without the primary, it fed that token a later commit.
- **Cause:** The list was saved in the background, and nothing held the commits back.
- **Fix:** A relay stops reading its link until one copy of the list is on disk. If that fails or takes a second, it reads on but takes no data, as with a spent budget, and says why.
  To stop reading for good would cut it off from further revocations. To refuse data at once would interrupt every relay's transfer at each revocation.
- **Cost:** A relay waits for a few syncs at each revocation, and lags while it can save neither copy.
- **Test:** `tests/faults/grants/relay_that_cannot_save_a_revocation_feeds_the_thief.py`, and `relay_that_cannot_save_a_followers_revocation.py` for one that comes from below, which the first fix missed. No test shows the crash between a step's sync and the list's.
