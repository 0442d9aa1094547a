# A slice set that timed out overrode a later one

- Found by: the tester of pairs and groups.
- Showed: A `slice set` that widens a slice gets `TIMEOUT` as the pair's link fails. After the takeover the operator sets the narrow ranges to be sure, and that succeeds. When the old primary returns, the failed command replaces the acknowledged one, and the ship is sent and serves keys outside its slice.
- Cause: `src/fleet/source/root_grants.cpp`: the same ranges make no new definition unless a jump came between, though a new term also leaves room for a forgotten one. `src/group/slice_share.cpp` then merges the higher number.
- Fix: A definition rides in an entry of the group's log, and takes effect only when that is committed. `slice set` also makes a new definition even for the same ranges.
- Test: `tests/faults/grants/failed_slice_set_overrides_a_later_one.py`.
