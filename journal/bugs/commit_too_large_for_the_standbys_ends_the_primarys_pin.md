# A commit too large for the standbys ends the primary's pin (open)

- **Found by:** the tester of the last changes to a group's room.
- **Showed:** NOSPACE, and the pin had expired.
- **Cause:** The primary asks only whether the commit could fit on its own disk.
- **Fix:** None was tried, for lack of time. It should wait until the majority has the room, which must change together with [whom it tells](pin_of_the_fuller_standby_takes_a_commits_room.md). The test is expected to fail.
- **Test:** `tests/faults/group/commit_too_large_for_the_standbys_ends_the_primarys_pin.py`.
