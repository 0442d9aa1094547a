# A follower's own relay changed its restore id

- **Found by:** reading [what a source sends](../what-a-source-sends.md).
- **Showed:** A relay raised the restore id in a ship's reports. At its next start the ship took that for a rollback.
- **Cause:** The follower believed the primary's note, which came from unsigned reports.
- **Fix:** It heeds only notes with [its own tag](../anchors-and-tags.md).
- **Test:** `tests/faults/history/own_relay_changes_a_followers_restore_id.py`, and `StartUp.AForgedNoteCostsNoRestoreIdAndHidesNoLaterOne`.
