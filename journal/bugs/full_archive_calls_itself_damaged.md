# A full archive called itself damaged

- **Found by:** the tester of the fixes to tools.
- **Showed:** `verify` exited 3 for files that had expired.
- **Cause:** The fix for a full archive drops points that the newest file expects. Its author had judged that too brief to matter.
- **Fix:** The writer leaves an empty mark beside that file.
- **Test:** `tests/faults/tools/full_archive_calls_itself_damaged.py`.
