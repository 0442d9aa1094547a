# A chown changes a follower's restore id

- **Found by:** a check of the core.
- **Showed:** A new restore id at the same version.
- **Cause:** As in chown_fences_a_primary.md.
- **Fix:** The same.
- **Test:** `tests/faults/old-disks/chown_changes_a_restore_id.py`.
