# A retried commit took a mended page from the pins

- **Found by:** a check of these fixes.
- **How it showed:** in 9 of 30 rounds `AT` gave `CORRUPT` for good.
- **Cause:** the version that was lent was the one after the repair's sync, which can have later commits.
- **Fix:** the graft returns the version that it made, and that is lent.
- **Test:** `tests/faults/damage/retried_commit_beats_the_pins_copy.py`, and `Drafts.AnOlderVersionReadsWhatAGraftLendsWhateverFollows`.
