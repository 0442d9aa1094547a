# A commit too large for the standbys ends the primary's pin

- **Found by:** a check of the last changes to a group's room.
- **Showed:** NOSPACE, and the pin had expired.
- **Cause:** The primary asks only whether the commit could fit on its own disk.
- **Fix:** [The policy](../room-policy.md) asks nobody for room unless a quorum could have it.
- **Test:** `tests/faults/group/commit_too_large_for_the_standbys_ends_the_primarys_pin.py`.
