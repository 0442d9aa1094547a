# A directory from a private folder could not be opened

- **Found by:** the tester of the fixes to history.
- **Showed:** With no witness, every command failed if its user could not enter the directory's former path.
- **Cause:** Our [count further up](../a-durable-witness.md#a-count-further-up) looked there, to leave a count for that path too.
- **Fix:** Without a witness it does not look. That path may be a dead mount, or hide a primary that still runs.
- **Test:** `tests/faults/history/directory_from_a_private_folder_cannot_be_opened.py`.
