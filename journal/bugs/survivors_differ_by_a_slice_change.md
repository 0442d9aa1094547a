# Survivors that differed by a slice looked alike

- Found by: the tester of the safety of groups.
- Showed: Three of five are lost, and one survivor had just missed a `slice set`. Both show the same `Last synced here`. Following "A majority is gone" with that one erases the only copy. There is no hold, and the ship is sent the withdrawn range.
- Cause: A slice's change makes no entry (`src/group/slice_share.cpp`), so nothing ranks the survivors by it. The project tests this for revocations.
- Fix: A definition rides in an entry of the group's log, and takes effect only when that is committed. So it ranks the survivors, and `restore` takes it from the log and holds the tokens.
- Test: `tests/faults/grants/survivors_differ_by_a_slice_change.py`.
