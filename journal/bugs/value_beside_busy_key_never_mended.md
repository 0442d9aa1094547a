# Value beside busy key never mended

- **Found by:** a check of damage and mending.
- **Showed:** A bad value was not mended while a neighbouring key was being written.
- **Cause:** A bad value was booked to its leaf, which had changed before any answer came.
- **Fix:** The value is asked for, and put in place, by its own key and hash.
- **Test:** `tests/faults/damage/value_beside_busy_key_never_mended.py`, and `tests/fleet/lost_page_test.cpp`.
