# A forked child hung in its own database

- **Found by:** a check of operations.
- **How it showed:** up to one child in ten hung in its first commit while the parent's threads were busy.
- **Cause:** it inherited the page pool's lock from a thread that it lacked.
- **Fix:** `fork` waits for that lock, and for the others that the whole process shares.
- **Test:** `tests/faults/library/library_child_hangs_in_its_own_database.py`.
