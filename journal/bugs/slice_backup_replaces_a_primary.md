# Slice's backup replaces a primary

- **Found by:** a check of slices.
- **Showed:** `restore` replaced a primary's data with a slice's backup, if `primary.key` was not in the directory.
- **Cause:** Only the key file told it that the directory was a primary's.
- **Fix:** It also asks the witness, and refuses unless the directory has been emptied.
- **Test:** `test_a_slices_backup_does_not_replace_a_primary_whose_key_is_elsewhere` in `tests/e2e/test_slices.py`.
