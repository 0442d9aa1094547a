# A replaced primary that was mending its log dropped the proof

- Found by: a check of promotions and restores.
- Showed: hundreds of doomed commits, for up to 21 s.
- Cause: the successor took `LOADING` for an answer, and waited 20 s.
- Fix: it is no answer, so the successor calls again within the roll call that follows the mending.
- Test: `tests/faults/promotion/torn_tail_lets_a_replaced_primary_commit.py`, `tests/faults/pair/replaced_primary_acknowledges.py`.
