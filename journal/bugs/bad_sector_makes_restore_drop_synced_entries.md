# Bad sector makes restore drop synced entries

- **Found by:** a check of the group.
- **Showed:** With a bad sector in `ids.*` or `log.*`, `restore --force` deleted sound entries and exited 0.
- **Cause:** It swallowed the error from opening the store.
- **Fix:** The store opens as far as it is sound, and the entries go on from there. If they cannot, the restore refuses. See [Leaving a group](../leaving-a-group.md).
- **Test:** `tests/faults/group/bad_sector_makes_restore_drop_synced_entries.py`.
