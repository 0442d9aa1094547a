# Repairing standby blocks the takeover

- **Found by:** a check of the group.
- **Showed:** No takeover, ever, when the primary was lost during a standby's repair.
- **Cause:** That standby had the longest log and could not stand, and only a primary could end its copy.
- **Fix:** It stands as [a caretaker](../who-can-write.md), and hands its log and the term on.
- **Test:** `tests/faults/group/repairing_standby_blocks_the_takeover.py`, and `Quorum.AMemberThatLacksIdsHandsItsLongerLogToOneThatHasThem`.
