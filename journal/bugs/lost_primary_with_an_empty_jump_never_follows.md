# A lost primary with an empty jump never followed

- **Found by:** the tester of the fixes to history.
- **Showed:** Brought back as a follower, it stayed `diverged`.
- **Cause:** Its jump is above its successor and unsigned, so nothing makes that skip past it.
- **Fix:** It [attests the jump](../attesting-a-version.md). That makes a history which abandons the jump skip past it, and fences none, so a promotion that nobody heard of can still be called off.
- **Test:** `tests/faults/history/lost_primary_with_an_empty_jump_never_follows.py`.
