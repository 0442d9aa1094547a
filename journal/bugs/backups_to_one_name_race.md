# Backups to one name raced

- Found by: a check of import, export and diff.
- Showed: of three, one exited 0 and left an unfinished file in place of a whole backup.
- Cause: between its open and its lock, the partial file had been given its final name.
- Fix: after the lock, the descriptor must still be the file named `.partial`.
- Test: `tests/faults/bulk/backups_to_one_name_race.py`.
