# Seeding a follower erased abandoned commits

- **Found by:** the tester of the operator's tools.
- **Showed:** `restore --from` erased the only copy of 50 commits, with no warning.
- **Cause:** Only a primary's restore compared its data with the backup.
- **Fix:** A follower whose history has parted from the backup's first stages that beside its data, and saves what differs. With no room for that, or from an archive's deltas, it refuses without `--force`.
- **Test:** `tests/faults/history/seeding_erases_abandoned_commits_unsaved.py`.
