# An interrupted `diff` left a copy of the database

- **Found by:** the tester of the operator's tools.
- **Showed:** 82 MB stayed in `--temp-dir`.
- **Cause:** Only a destructor removed it.
- **Fix:** The file of pages loses its name as soon as it is open. A kill leaves only a folder with a few kB of headers.
- **Test:** `tests/faults/tools/interrupted_diff_leaves_a_copy_of_the_database.py`.
