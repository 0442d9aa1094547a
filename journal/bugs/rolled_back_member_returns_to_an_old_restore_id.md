# A rolled-back member returned to an old restore id

- **Found by:** a tester of the fixes.
- **Showed:** It took an id on a full disk, was rolled back to before that, caught up, and had its first id again. No version went back under one id.
- **Cause:** Catching up lets a member keep the id of its image.
- **Fix:** It takes a new one if its machine remembers a later, or if the group's log [has noted one](../rollbacks-and-reboots.md#a-members-forgotten-life).
- **Test:** `tests/faults/history/rolled_back_member_returns_to_an_old_restore_id.py` and `rebooted_member_returns_to_an_old_restore_id.py`.
