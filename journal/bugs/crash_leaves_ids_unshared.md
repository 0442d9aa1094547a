# A crash in a burst left a lasting hole in the shared IDs

- **Found by:** a check of the clients.
- **Showed:** After a kill, a later backup and its restore, 20,572 to 32,512 of 60,000 commits with no `SINCE` applied again.
- **Cause:** A restart shared only the last 4,096 IDs of its replay, and a pipeline fits far more between two seals.
- **Fix:** It shares the last 131,072, which is more than the 70,000 that the manual promises.
- **Cost:** The log does not say which had a `SINCE`, so a crash can now send each follower 2 MB of IDs that it does not need. The list takes up to 5 MB, in the library too.
- **Left:** By reading, a checkpoint between the last seal and the crash takes its IDs out of the replay.
- **Test:** `tests/faults/damage/resend_after_a_crash_applies_twice.py`. IDs are no longer shared, so its own script is gone.
