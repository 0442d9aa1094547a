# A ship with many ranges never finished its greeting

- **Found by** the tester of "slices and ships".
- **How it showed:** With a definition of 30 kB on 64 kbit/s, each call timed out.
- **Cause:** A hello of any size had the same time.
- **Fix:** As for [a damaged ship](damaged_ship_never_reconnects.md).
- **Test:** `tests/faults/links/ship_with_many_ranges_never_reconnects.py`.
