# A first primary that was seeded as a follower never followed

- **Found by:** the tester of the operator's tools.
- **Showed:** Its source took every hello for an inquiry.
- **Cause:** The restore kept the node id 0, which `init` gives.
- **Fix:** A follower with that id draws another, at a restore and at a start.
- **Test:** `tests/faults/history/old_primary_seeded_from_a_backup_never_follows.py`.
