# Removal deadlocks the election

- **Found by:** a check of the group.
- **Showed:** No takeover with three of four members up, after a removal had reached only the removed one.
- **Cause:** That one did not stand, and refused its vote to the shorter logs.
- **Fix:** It stands as [a caretaker](../who-can-write.md). The script's removal now stops at the trial entry, so the second test sets the case up.
- **Test:** `tests/faults/group/removal_deadlocks_the_election.py`, and `Quorum.AMemberThatAloneHasItsRemovalHandsItOn`.
