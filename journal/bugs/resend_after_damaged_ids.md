# After damage to its last IDs, a primary refuses a new commit's SINCE

- **Found by:** work on the bulk commands.
- **Showed:** A new ID, with the version just read as its `SINCE`, got `UNKNOWN`. A client that read again got through, since the refusal made an empty version. One that kept its `SINCE` did not.
- **Cause:** Conflicts at the newest version may have been lost, so only a later version would do, and there was none yet.
- **Fix:** The primary takes an empty version before it serves.
- **Test:** `tests/faults/damage/resend_after_damaged_ids.py`.
