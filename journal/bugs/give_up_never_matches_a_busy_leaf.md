# Give up never matches a busy leaf

- **Found by:** a check of damage and mending.
- **Showed:** `give-up` failed ten times of ten while a neighbouring key was being written.
- **Cause:** A bad value was booked to its leaf, whose name changed with every commit.
- **Fix:** A value is named by its own hash, birth and key.
- **Test:** `tests/faults/damage/give_up_never_matches_a_busy_leaf.py`, and `tests/fleet/lost_page_test.cpp`.
