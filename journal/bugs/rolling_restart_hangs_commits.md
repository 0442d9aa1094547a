# Rolling restart hangs commits

- **Found by:** a check of the group.
- **Showed:** The manual's rolling restart hung a commit for 18 s.
- **Cause:** `status` showed a member as reachable while it still needed a copy.
- **Fix:** It is reachable only once it can sync and has caught up.
- **Test:** `tests/faults/group/rolling_restart_hangs_commits.py`.
