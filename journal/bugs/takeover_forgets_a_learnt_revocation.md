# Takeover forgets a learnt revocation

- **Found by:** a check of the group.
- **Showed:** A token that the primary had shut out on a follower's word worked again after a switchover.
- **Cause:** The name went only into the primary's own file.
- **Fix:** The primary puts each name that the config lacks into the log.
- **Test:** `tests/faults/group/takeover_forgets_a_learnt_revocation.py`.
