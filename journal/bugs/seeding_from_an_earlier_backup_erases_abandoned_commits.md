# Seeding from a backup of before the jump erased abandoned commits

- **Found by:** the tester of the operator's tools.
- **Showed:** The primary was restored from last night's backup, and a depot was seeded with the same file. `restore` exited 0, and the depot's 50 abandoned commits were gone unsaved. So were those of a fenced former primary.
- **Cause:** Any backup on the node's own past passed for a plain step back, though the node knew of the jump.
- **Fix:** `restore` refuses there without `--force`, and says how to go on. Saving the difference from that backup was rejected: it would mix in commits that were kept, and miss keys that were made before the fork and deleted after it. A node that has not heard of the jump cannot tell this from any other step back.
- **Test:** `tests/faults/tools/seeding_from_an_earlier_backup_erases_abandoned_commits.py`.
