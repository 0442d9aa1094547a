# A change of primary ended diff, export and backup

- Showed: they exited with 1, although the group went on.
- Cause: they knew one member.
- Fix: they find the next primary, and go on or start again.
- Test: `tests/faults/bulk/lost_primary_ends_diff_export_and_backup.py`.
