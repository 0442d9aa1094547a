# A ship in its first second passed for one on an old disk

- Found by: a check of the core.
- Showed: exit 6, and a second try passed.
- Cause: the survey ended on a call that the ship made while it was still asking the primary.
- Fix: it waits for another call while a caller is in doubt, for as long as it waits for a silent one.
- Test: `tests/faults/promotion/promote_refuses_a_ship_that_has_just_started.py`, `tests/faults/pair/takeover_waits_for_followers.py`.
