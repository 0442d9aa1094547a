# Cloned member loses commits

- **Found by:** a check of the group.
- **Showed:** A clone of a member's machine answered under its id, and a takeover lost acknowledged commits.
- **Cause:** Nothing told the clone from the member.
- **Fix:** At first clones were detected, and took new ids. Now a clone is a run that is not confirmed. [A vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Test:** `tests/faults/group/cloned_member_loses_commits.py`, and `Member.ACloneOfARunningMemberIsRefusedAndCastsNoVote`.
