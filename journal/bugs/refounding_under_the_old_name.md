# Refounding under the old name

- **Found by:** a check of the group.
- **Showed:** One start under the dead group's name kept the survivor from ever founding a group.
- **Cause:** It stored that group's id.
- **Fix:** A member that has no entries forgets at each start which group it was waiting for.
- **Test:** `tests/faults/group/refounding_under_the_old_name.py`.
