# A `chown` after a kill fenced a primary

- **Found by:** the tester of known bugs.
- **Showed:** On ramfs it said that its witness was copied.
- **Cause:** With no tally and no time of birth, nothing ruled out a copy over the same files.
- **Fix:** The machine's memory notes the last write there. After a power loss it is still fenced, which loses nothing.
- **Test:** `tests/faults/history/chown_after_a_crash_fences_a_primary.py`.
