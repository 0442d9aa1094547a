# A member of 0.4.0 could not leave its group after a slice set

- Found by: the tester of the fixes to tokens and slices. It came from an earlier fix.
- Showed: Once an upgraded primary has run `slice set`, `restore --force` on a member of 0.4.0 exits 2 with "a token's name is 1 to 64 letters...". The same command of the new release then works.
- Cause: 0.4.0's `keep_what_was_applied` (group/leave.cpp) revokes every name in the config, and throws at the slot `slice:`, which stays there for good.
- Fix: The empty slot holds a valid name that no token has.
- Test: `tests/faults/grants/old_member_cannot_leave_after_a_slice_set.py`.
