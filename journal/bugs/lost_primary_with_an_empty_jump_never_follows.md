# A lost primary with an empty jump never follows

- **Found by:** the tester of the fixes to history.
- **Showed:** Brought back as a follower, it stays `diverged`.
- **Cause:** Its jump is above its successor and unsigned, so nothing makes that skip past it.
- **Fix:** Open. Its status says to restore a backup on it. Keeping the signed jump in the witness would mend it, but it must be shown only to a history that abandons it, or no promotion could be called off.
- **Test:** `tests/faults/history/lost_primary_with_an_empty_jump_never_follows.py` is expected to fail.
