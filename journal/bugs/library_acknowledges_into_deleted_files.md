# The library acknowledges into deleted files

- **Found by:** a check of the library.
- **Showed:** 100 commits succeeded after `rm data`, and nothing could be opened afterwards.
- **Cause:** It had no FileGuard.
- **Fix:** It uses the node's, which also puts the file back.
- **Test:** `tests/faults/library/library_acknowledges_into_deleted_files.py`.
