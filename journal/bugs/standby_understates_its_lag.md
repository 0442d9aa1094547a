# Standby understates its lag

- **Found by:** a check of the group.
- **Showed:** `in_step` with a lag of 15 ms while 3 s behind. A member that had won a term and did not serve yet gave a lag of 0.
- **Cause:** Appends were dated by their quickest arrival in the term, so a steady delay passed for a difference of clocks.
- **Fix:** The primary sends the standby's own clock back. A new primary keeps its lag until it serves.
- **Test:** `tests/faults/group/standby_understates_its_lag.py`, and `Quorum.AStandbyNeverUnderstatesItsLagOnALongWayFromANewPrimary`.
