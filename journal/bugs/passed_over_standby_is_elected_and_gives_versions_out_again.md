# Passed over standby is elected and gives versions out again

**Found by** the tester of the safety of groups.

**How it showed.** A pair's primary went on alone and lost its disk. The standby was elected, and gave 200 versions out again.

**Cause.** An election skipped nothing if its voters had run since they were confirmed. Such a run can have been passed over without knowing it.

**Fix.** Every term skips, and `remember_every_commit` is deleted.

**Test.** `tests/faults/seats/passed_over_standby_is_elected_and_gives_versions_out_again.py`.
