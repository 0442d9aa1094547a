# A member with a failed sync never said `failed`

- Found by: the tester of failing disks.
- Showed: It took no commits until a restart, but said `serving`.
- Cause: The state went by the store's health, and not by that of the group's log.
- Fix: It goes by both, on a standby too. `/primaryz` and `tidemark_group_primary` follow.
- Test: `tests/faults/members/member_with_a_failed_sync_never_says_failed.py`.
