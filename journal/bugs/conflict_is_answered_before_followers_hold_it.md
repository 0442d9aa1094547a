# A conflict is answered before followers hold it

- **Found by:** a check of the shared IDs.
- **Showed:** Under `--sync-followers`, an ID without `SINCE` got `CONFLICT` while the follower was cut off, and committed after the promotion.
- **Cause:** A reply waits for a version, and a conflict takes none.
- **Fix:** There, such a conflict is followed by an empty commit. Its ID goes ahead of that version.
- **Test:** `tests/faults/damage/conflict_is_answered_before_followers_hold_it.py`.
