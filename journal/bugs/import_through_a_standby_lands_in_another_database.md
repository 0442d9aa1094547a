# An import through a standby landed in another database

- **Found by:** the tester of faults that other systems had.
- **Showed:** It overwrote 100 records of another region, and `token revoke` acted there too.
- **Cause:** The address that the standby named was trusted.
- **Fix:** `require_database` checks it.
- **Test:** `tests/faults/tools/import_through_a_standby_lands_in_another_database.py`.
