# A backup started again at another database

- **Found by:** the tester of faults that other systems had.
- **Showed:** After a member died, `backup` and `export` wrote another region's data.
- **Cause:** The search for the next primary took any that answered at a member's address.
- **Fix:** `require_database` checks the search, and each connection of the new attempt.
- **Test:** `tests/faults/tools/backup_starts_again_at_another_database.py`.
