# Interrupted restore forks a member

- **Found by:** a check of the group.
- **Showed:** After an interrupted `restore --force` a member read a commit that no majority had, and later lost an acknowledged one.
- **Cause:** The restore applied uncommitted entries, and the member then skipped the group's entries by their numbers.
- **Fix:** A start takes those entries back, and an entry is skipped only if the store has its epoch. See [Leaving a group](../leaving-a-group.md).
- **Test:** `tests/faults/group/interrupted_restore_forks_a_member.py`.
