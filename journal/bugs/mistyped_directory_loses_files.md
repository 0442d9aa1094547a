# A mistyped directory loses its files

- **Found by:** a check of the library.
- **Showed:** `restore --from` deleted the backup itself, named `staging.backup`.
- **Cause:** As in library_deletes_foreign_files.md.
- **Fix:** The same.
- **Test:** `tests/faults/library/mistyped_directory_loses_files.py`.
