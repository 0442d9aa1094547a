# Give up deletes sound keys

- **Found by:** a check of damage and mending.
- **Showed:** `give-up` of one rotten value deleted 117 sound keys beside it.
- **Cause:** A bad value was booked to its leaf, which `give-up` cleared.
- **Fix:** A bad value is listed by its own key, and `give-up` deletes that key alone, unless it has been written since.
- **Test:** `tests/faults/damage/give_up_deletes_sound_keys.py`, and `tests/fleet/lost_page_test.cpp`.
