# A former primary erased sound commits behind a bad sector

- **Found by:** the tester of known bugs.
- **Showed:** The only copy of 50 commits went, with no file of abandoned records.
- **Cause:** A follower cut any damaged log, also one from its time as the primary.
- **Fix:** Before the cut, it saves what the sound commits beyond the fork changed. See [the-only-copy.md](../the-only-copy.md).
- **Test:** `tests/faults/recovery/old_primary_erases_sound_commits_behind_a_bad_sector.py`, and `FormerPrimary.SavesItsOwnCommitsBeyondDamageInItsLog`.
