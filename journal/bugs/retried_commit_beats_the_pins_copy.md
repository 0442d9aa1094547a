# A retried commit takes a mended page from the pins (open)

- **Found by:** the tester of these fixes.
- **How it showed:** in 9 of 30 rounds `AT` gave `CORRUPT` for good.
- **Cause:** the version that is lent is the one after the repair's sync, which can have later commits.
- **Fix:** none yet, and none was tried. The graft should return its own version.
- **Test:** `tests/faults/damage/retried_commit_beats_the_pins_copy.py`, expected to fail.
