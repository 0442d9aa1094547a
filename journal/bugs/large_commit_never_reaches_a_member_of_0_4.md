# A large commit never reached a member of 0.4.0

- **Found by** the tester of the fixes in groups, twenty minutes after the fleet's new protocol had caused it.
- **How it showed:** In a half-upgraded pair, one commit of over 1 MiB stopped all commits.
- **Cause:** Every message to a node of 0.4.0 was rewritten if it looked like a frame of the fleet. The later pieces of a group's message can begin with any byte.
- **Fix:** Nothing is rewritten on a link that has carried a group's greeting.
- **Test:** `tests/faults/links/large_commit_never_reaches_a_member_of_0_4.py`.
