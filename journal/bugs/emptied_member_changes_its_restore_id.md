# Emptied member changes its restore id

- **Found by:** a check of the group's changes.
- **Showed:** A member whose directory was emptied reported the restore id of a primary that had begun as a follower.
- **Cause:** A copy into an empty store took the greater of the primary's id and the witness's.
- **Fix:** A witness that has shown a version wins. A start notes the store's id in the witness, which 0.2.0 did not.
- **Test:** `tests/faults/group/emptied_member_changes_its_restore_id.py`.
