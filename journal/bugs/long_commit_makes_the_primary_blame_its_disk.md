# Long commit makes the primary blame its disk

- **Found by** the tester of the safety of groups.
- **How it showed.** On a disk that reads in 8 ms, a commit of 4,000 scattered puts got `TIMEOUT`.
- **Cause.** Only the reads of a rehearsal counted as progress, and not those of applying.
- **Fix.** Both count.
- **Tests.** `tests/faults/members/long_commit_makes_the_primary_blame_its_disk.py`.
