# A returning standby fills its disk for good (open)

- **Found by:** the tester of the group's fixes.
- **Showed:** A standby with less room than the others came back to 86 MB of overwrites and a delete of everything, and stayed `no_space`, also after a restart. Nothing is lost. More room, or an emptied directory, gets it going.
- **Cause (read, not traced):** It takes entries whatever its room. Unapplied ones cannot be trimmed, so its store has no room to apply them, and a full disk never makes it ask for a copy.
- **Fix:** None tried yet. It should take entries only while they fit beside the store's reserve, and take a copy when it is stuck for room. It may drop no entry that it has answered for.
- **Test:** `tests/faults/group/returning_standby_fills_its_disk_for_good.py`, expected to fail.
