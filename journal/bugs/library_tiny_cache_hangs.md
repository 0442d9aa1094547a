# A cache of 0 bytes hangs the first commit

- **Found by:** a check of the library.
- **Showed:** The commit never returned.
- **Cause:** A checkpoint was overdue with nothing unsaved.
- **Fix:** The cache is at least 4 KiB.
- **Test:** `tests/faults/library/library_tiny_cache_hangs.py`.
