# Large values never mended

- **Found by:** a check of damage and mending.
- **Showed:** One bad sector in 320 MB of neighbouring values was never mended.
- **Cause:** A bad value was booked to its leaf, and no repair could pass 256 MiB.
- **Fix:** Only the value is fetched.
- **Test:** `tests/faults/damage/large_values_never_mended.py`, and `tests/fleet/lost_page_test.cpp`.
