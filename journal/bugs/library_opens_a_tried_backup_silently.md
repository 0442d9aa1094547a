# A library opened a backup that had been tried elsewhere

- **Found by:** the tester of clients.
- **Showed:** It lacked 100 commits, and nothing was thrown.
- **Cause:** The trial's commit skipped past the witness's version, and a library compares only numbers.
- **Fix:** A directory notes the version at which it left each path. Back there, the witness is compared with that.
- **Test:** `tests/faults/history/library_opens_a_tried_backup_silently.py`.
