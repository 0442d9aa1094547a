# The library opens a restored home in silence

- **Found by:** a check of the library's fixes.
- **Showed:** 10 of 50 keys, and no error.
- **Cause:** A copied witness only made the version jump.
- **Fix:** It is refused until the loss is accepted.
- **Test:** `tests/faults/library/library_opens_an_old_machine_silently.py`.
