# Ships miss the deltas of a late relay

- **Found by:** the tester of the fixes to transfers.
- **Showed:** Where a late relay fed a second relay, or a paced second slice, ships moved on at only 4 to 6 of its 10 deltas. One stood still for 85 s. Nothing wrong was served.
- **Cause, by reading:** The fix of `ship_starves_behind_a_late_relay` ends each delta at the last signing, which covers only some of those who asked.
- **Fix:** None yet. It is a known issue.
- **Test:** `tests/faults/transfers/ships_miss_the_deltas_of_a_late_relay.py`, an expected failure.
