# A backup of a trial copy made `restore` abandon commits

- Found by: a check of promotions and restores.
- Showed: exit 0, and 200 confirmed commits were gone from the primary and its depot.
- Cause: any version below the backup's last jump passed as already abandoned.
- Fix: only a jump that this node or one that answers has followed excuses a version (`Kept::followed`).
- Test: `tests/faults/promotion/restore_from_a_trial_copy.py`, `tests/faults/pair/restore_from_a_trial_copy.py`.
