# A late ship undid a slice set after a rollback

- Found by: the tester of known bugs.
- Showed: The primary's volume is rolled back over two changes of a slice, and no commit. A `slice set` then succeeds. The ship calls with its earlier definition, which wins, and gets new commits of the withdrawn range.
- Cause: `fleet/source/root_grants.cpp` numbers a definition by the version, and a start skips only at its first commit.
- Fix: A definition's number is the version plus the time in milliseconds, and more than any known number of its name.
- Test: `tests/faults/grants/late_ship_undoes_a_slice_set_after_a_rollback.py`.
