# A scattered commit ends a pin for nothing (open)

- **Found by:** the tester of these fixes.
- **How it showed:** a small commit that touches every leaf gets `NOSPACE` all the same, and the pin `EXPIRED`.
- **Cause:** whether it could fit is judged by its bytes, not by the pages that it makes.
- **Fix:** none yet, and none was tried. The store's refusal should say what it lacked.
- **Test:** `tests/faults/full-disks/scattered_commit_ends_a_pin_for_nothing.py`, expected to fail.
