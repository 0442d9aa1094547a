# The fuller standby's pin takes a commit's room (open)

- **Found by:** the tester of the last changes to a group's room.
- **Showed:** A commit of 23 MB got NOSPACE for 12 s, while a pin kept 29 MiB.
- **Cause:** The primary tells only the roomier standby how much is wanted.
- **Fix:** None was tried, for lack of time. Telling every standby that has too little should do it, though two pins could then end where one would do. The test is expected to fail.
- **Test:** `tests/faults/group/pin_of_the_fuller_standby_takes_a_commits_room.py`.
