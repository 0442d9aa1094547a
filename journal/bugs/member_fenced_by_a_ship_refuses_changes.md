# A member that a ship had fenced refused `CHANGES`

- **Found by:** the tester of recorded histories.
- **Showed:** After a refill, a member that never had a slice answered `CHANGES` with `OUTSIDE`, 51 times in one recorded run.
- **Cause:** The fix for a ship that becomes whole took any slice's header in the witness for one that the node had shown. A member keeps there the header that fenced it.
- **Fix:** A member's header does not count. If that member is later made a follower, its clients of `CHANGES` still start from 0 once, which errs on the safe side.
- **Cost:** None.
- **Test:** `tests/faults/pair/member_fenced_by_a_ship_refuses_changes.py`.
