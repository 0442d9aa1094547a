# Cloned member loses commits

- **Found by:** the tester of the group.
- **Showed:** A clone of a member's machine answered under its id, and a takeover lost acknowledged commits.
- **Cause:** Nothing told the clone from the member.
- **Fix:** A member is in doubt if its witness is a copy, or if both its name and its address are new. It then joins under a new id.
- **Test:** `tests/faults/group/cloned_member_loses_commits.py`.
