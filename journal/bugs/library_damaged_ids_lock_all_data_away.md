# Damaged IDs lock a library's data away

- **Found by:** a check of the library.
- **Showed:** Every opening threw kCorrupt.
- **Cause:** It did not allow IDs to be lost.
- **Fix:** It goes on without them, as a primary does.
- **Test:** `tests/faults/library/library_damaged_ids_lock_all_data_away.py`.
