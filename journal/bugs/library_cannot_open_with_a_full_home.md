# The library cannot open with a full home

- **Found by:** a check of the library's fixes.
- **Showed:** The constructor threw kNoSpace, where 0.2.0 opened.
- **Cause:** A new witness needs 24 KiB.
- **Fix:** With the default state directory it goes without one.
- **Test:** `tests/faults/library/library_cannot_open_with_a_full_home.py`.
