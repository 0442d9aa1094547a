# The fuller standby's pin takes a commit's room

- **Found by:** a check of the last changes to a group's room.
- **Showed:** A commit of 23 MB got NOSPACE for 12 s, while a pin kept 29 MiB.
- **Cause:** The primary tells only the roomier standby how much is wanted.
- **Fix:** Members report what they could reclaim. [The policy](../room-policy.md) asks the quorum that has the least to give up.
- **Test:** `tests/faults/group/pin_of_the_fuller_standby_takes_a_commits_room.py`.
