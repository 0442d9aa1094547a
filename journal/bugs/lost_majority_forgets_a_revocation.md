# Lost majority forgets a revocation

- **Found by:** a check of the group.
- **Showed:** A revoked token worked again after `restore --force` on the survivor.
- **Cause:** The restore applied the entries' commits, and not their configs.
- **Fix:** It saves the last config's revocations before it removes the entries.
- **Test:** `tests/faults/group/lost_majority_forgets_a_revocation.py`.
