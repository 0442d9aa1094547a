# A slice that was defined again on a member of 0.4.0 was removed for good

- Found by: the tester of clients. It came from an earlier fix.
- Showed: In a half-upgraded pair, a slice is removed on the upgraded member, and defined again while the other leads. Once an upgraded member led, the new slice and its tokens were revoked.
- Cause: A removal covered every lower number of the name. Its own included the time, and those of 0.4.0 do not.
- Fix: Numbers with the time begin above any version, so the two kinds can be told apart. A removal has a bound for each.
- Test: `tests/faults/grants/slice_set_on_an_old_member_is_removed_for_good.py`.
