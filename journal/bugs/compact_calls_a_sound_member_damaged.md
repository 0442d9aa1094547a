# `compact` called a sound member damaged

- Found by: the tester of known bugs.
- Showed: After a power loss it exited 3, 29 times of 30.
- Cause: It compared the witness with the store, and left out the group's entries, which had those versions.
- Fix: It counts entries that follow on from the store. With those, a torn end of the store's log is no damage either.
- Test: `tests/faults/members/compact_calls_a_sound_member_damaged.py`.
