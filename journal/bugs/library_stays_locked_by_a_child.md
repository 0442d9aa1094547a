# A child process keeps a closed database locked

- **Found by:** a check of the library's fixes.
- **Showed:** 72 of 300 openings were refused beside `system()`.
- **Cause:** A child shares the lock until it runs another program.
- **Fix:** Closing unlocks the file first.
- **Test:** `tests/faults/library/library_stays_locked_by_a_child.py`.
