# A commit beside damage, made alone, stops a member of 0.4.0

- **Found by** a tester of the fixes in `src/group`, before any release.
- **How it showed.** An old member returned to a primary that had logged `kKeepApart` while alone, and counted before its refill ended. The primary was lost, and it could not take over.
- **Cause.** A member was confirmed for what it had synced, whether or not it could apply that.
- **Fix.** One of 0.4.0 that nothing waits for is confirmed only once no such entry lies ahead of it.
- **Test.** `tests/faults/members/commit_beside_damage_made_alone_stops_a_member_of_0_4.py`.
