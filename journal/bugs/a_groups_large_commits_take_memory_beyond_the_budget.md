# A group's large commits take memory beyond the budget (what was left)

- **Found by:** work on the server, in measuring the fix for a single primary.
- **How it showed:** one commit of 63 MB raises the peak of a group's primary by 360 MB, and of its standbys by 190.
- **Cause:** by reading, the entry, its record in the member's files and the messages to the standbys are further copies.
- **Tried:** the [fix in the log](large_commits_take_memory_beyond_the_budget.md), which a member's files use too. It took the peak from 389 to 360 MB.
- **Fix:** the logs and the links [share the entry](../room-policy.md#a-large-commit-in-a-groups-memory), which goes once every member has it. The peak grows by 135 MB.
- **Test:** `tests/faults/limits/a_groups_large_commits_take_memory_beyond_the_budget.py`, and `a_group_keeps_its_large_commits_in_memory.py`.
