# A huge cache throws bad_alloc

- **Found by:** a check of clients.
- **Showed:** `cache_bytes = SIZE_MAX` aborted a program that catches DatabaseError (N16).
- **Cause:** The cache's table is sized by the option.
- **Fix:** The cache is at most the machine's memory.
- **Test:** `tests/faults/library/library_throws_foreign_exceptions.py`.
