# A scattered commit ended a pin for nothing

- **Found by:** a check of these fixes.
- **How it showed:** a small commit that touches every leaf got `NOSPACE` all the same, and the pin `EXPIRED`.
- **Cause:** whether it could fit was judged by its bytes, not by the pages that it makes.
- **Fix:** the store notes the room that the refused commit needs, with its pages, the reserve and a group's second record, and that is judged.
- **Test:** `tests/faults/full-disks/scattered_commit_ends_a_pin_for_nothing.py`.
