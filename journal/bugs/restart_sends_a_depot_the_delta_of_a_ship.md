# A restart sent a depot a ship's delta

Found by the tester of failures at scale. After a restart of the primary, a depot that lacked one commit was sent the whole database.

**Cause.** `commits_between` counted skipped versions, a million for each second. So all bases from before a restart looked alike.

**Fix.** It leaves skips out, and a floor is shared only once a survey has confirmed its cost in bytes. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/restart_sends_a_depot_the_delta_of_a_ship.py`, and `CommitsBetween.LeavesOutASkip`.
