# Standby with damaged IDs takes over

- **Found by:** a check of the group.
- **Showed:** After one bad sector in a standby's `ids.*` and a switchover, 500 of 500 resends ran again.
- **Cause:** The store forgot the damaged IDs, and nobody was told.
- **Fix:** The member notes durably that it needs a copy, and is unfit until it has one.
- **Test:** `tests/faults/group/standby_with_damaged_ids_takes_over.py`, and `Quorum.AMemberThatLacksIdsHandsItsLongerLogToOneThatHasThem`.
