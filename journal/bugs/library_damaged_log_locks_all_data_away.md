# A damaged log locks a library's data away

- **Found by:** a check of the library.
- **Showed:** Every opening threw kCorrupt, and `restore` refused the directory.
- **Cause:** There was no way to accept the loss.
- **Fix:** `accept_loss`, and `restore --accept-damage`, which share the code.
- **Test:** `tests/faults/library/library_damaged_log_locks_all_data_away.py`.
