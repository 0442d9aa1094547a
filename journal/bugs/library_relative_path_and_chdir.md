# A chdir sends commits to another directory

- **Found by:** a check of the library.
- **Showed:** 116 of 200 acknowledged commits were gone, and a second database was unreadable.
- **Cause:** New log files and headers were opened by the relative path.
- **Fix:** The path is resolved once, at opening.
- **Test:** `tests/faults/library/library_relative_path_and_chdir.py`.
