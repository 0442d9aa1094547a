# An empty ship with rotted files never started

- **Found by:** the tester of known bugs.
- **Showed:** It exited with 2, saying that a file was not Tidemark's.
- **Cause:** It removed its damaged store, and then looked for foreign files with nothing left to show that the directory was its own.
- **Fix:** `recreate_store` decides once, before it removes anything.
- **Test:** `tests/faults/recovery/empty_ship_with_rotted_files_never_starts.py`.
