# Removing a member lost a change of a slice

- Found by: the tester of the safety of groups.
- Showed: Three members. C's connections are reset around a `slice set`. B is removed, and A is lost at once, before it repeats the slices, which it does every 2 s. `takeover` on C keeps a later commit but not the change, and the ship is sent the withdrawn range.
- Cause: A removal does not wait for `has_slices`, as a confirmation does (`src/group/seat_keeper.cpp`).
- Fix: A definition rides in an entry of the group's log, and takes effect only when that is committed.
- Test: `tests/faults/grants/removal_loses_an_acknowledged_slice_change.py`.
