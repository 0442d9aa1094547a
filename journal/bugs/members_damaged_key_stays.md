# Members damaged key stays

- **Found by:** a check of the group.
- **Showed:** A rotted `primary.key` went unnoticed until `restore --force` needed it.
- **Cause:** A start checked only that the file was there.
- **Fix:** It is read, and written again from `--key-file`.
- **Test:** `tests/faults/group/members_damaged_key_stays.py`.
