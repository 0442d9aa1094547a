# A costly pin gets only the first repair (open)

- **Found by:** the tester of these fixes.
- **How it showed:** a second mended page gives `CORRUPT` under `AT` once a commit has changed it.
- **Cause:** each repair's version costs as much as a pin, so past three quarters of the budget a pin takes no further one.
- **Fix:** none yet, and none was tried.
- **Test:** `tests/faults/damage/costly_pin_gets_only_the_first_repair.py`, expected to fail.
