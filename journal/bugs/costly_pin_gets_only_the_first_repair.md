# A costly pin got only the first repair

- **Found by:** a check of these fixes.
- **How it showed:** a second mended page gave `CORRUPT` under `AT` once a commit had changed it.
- **Cause:** each repair's version costs as much as a pin, so past three quarters of the budget a pin took no further one.
- **Fix:** such a pin keeps copies of the mended pages alone, up to 64 MiB for the node. See [pins that last](../pins-that-last.md).
- **Test:** `tests/faults/damage/costly_pin_gets_only_the_first_repair.py`, and two tests of `Drafts` for subtrees and values.
