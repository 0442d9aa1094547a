# Group takes doomed commits after its primary is restored

**Found by** the tester of the safety of groups.

**How it showed.** The primary of three was restored as a single primary would be. The others acknowledged 200 commits on the abandoned history, and later nobody served.

**Cause.** `restore` never asked the other members, and the manual had no procedure for a group.

**Fix.** `restore` dials every seat, and refuses while one answers. A restored member also shows its version to any old primary that calls it, which fences that.

**Test.** `tests/faults/seats/group_takes_doomed_commits_after_its_primary_is_restored.py`. `tests/e2e/test_group_restore.py` runs the new procedure.
