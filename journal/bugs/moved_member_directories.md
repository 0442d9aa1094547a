# Moved member directories

- **Found by:** a check of the group.
- **Showed:** Members whose directories were renamed forgot their logs.
- **Cause:** The witness followed the directory, and the marks beside it did not.
- **Fix:** The marks are renamed with the witness, before it.
- **Test:** `tests/faults/group/moved_member_directories.py`.
