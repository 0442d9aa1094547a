# A restart made a ship fetch another's delta

Found by the tester of whole followers and relays. After a restart of the primary, a ship that lacked 0.2 MB was sent a depot's 40.

**Cause.** `commits_between` counted skipped versions, a million for each second. So all bases from before a restart looked alike.

**Fix.** It leaves skips out, and a floor is shared only once a survey has confirmed its cost in bytes. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/restart_makes_a_ship_fetch_anothers_delta.py`, and `CommitsBetween.LeavesOutASkip`.
