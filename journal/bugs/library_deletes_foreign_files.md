# Opening a foreign directory deletes its files

- **Found by:** a check of the library.
- **Showed:** `staging.toml`, `header.1.png` and a `data` that began with zeros were destroyed.
- **Cause:** Leftovers were matched by stem or prefix, and any zeros passed for an unfinished mark.
- **Fix:** Only exact names are removed. A directory that has such a name without our mark is refused before anything is written. The mark is synced first, so zeros count only in a file of 8 bytes.
- **Test:** `tests/faults/library/library_deletes_foreign_files.py`.
