# Joining a group brings back an old restore id

- **Found by:** a check of the group.
- **Showed:** A follower that joined a group went back to restore id 0.
- **Cause:** A member's copy took the primary's restore id along.
- **Fix:** A member that has data keeps its own, or takes a new one if its version was abandoned.
- **Test:** `tests/faults/group/joining_a_group_brings_back_an_old_restore_id.py`.
