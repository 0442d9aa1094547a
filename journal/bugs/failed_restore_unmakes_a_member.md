# Failed restore unmakes a member

- **Found by:** a check of the group.
- **Showed:** A refused `restore --force --from` had deleted the member's files.
- **Cause:** It left the group before it opened the backup.
- **Fix:** [Leaving a group](../leaving-a-group.md) comes last.
- **Test:** `tests/faults/group/failed_restore_unmakes_a_member.py`.
