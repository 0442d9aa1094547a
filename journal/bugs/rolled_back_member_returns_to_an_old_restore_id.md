# A rolled-back member returned to an old restore id

- **Found by:** a tester of the fixes.
- **Showed:** It took an id on a full disk, was rolled back to before that, caught up, and had its first id again. No version went back under one id.
- **Cause:** Catching up lets a member keep the id of its image.
- **Fix:** It takes a new one if its machine remembers a later. After a reboot it stays open: only a new id at each reboot of every member would mend that, or a note of ids in the group's log.
- **Test:** `tests/faults/history/rolled_back_member_returns_to_an_old_restore_id.py`. `rebooted_member_returns_to_an_old_restore_id.py` is expected to fail.
