# Cloned member loses commits

- **Found by:** the tester of the group.
- **Showed:** A clone of a member's machine answered under its id, and a takeover lost acknowledged commits.
- **Cause:** Nothing told the clone from the member.
- **Fix:** A member is in doubt if its witness is a copy, or if both its name and its address are new. It then joins under a new id. A clone of the volumes that keeps its name is refused by the primary while the original answers, and casts no vote.
- **Test:** `tests/faults/group/cloned_member_loses_commits.py`, and `Member.ACloneOfARunningMemberIsRefusedAndCastsNoVote`.
