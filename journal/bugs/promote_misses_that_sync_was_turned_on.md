# `promote` missed that commits had begun to wait for followers

- Found by: a check of promotions and restores.
- Showed: exit 0, and 200 confirmed commits were lost.
- Cause: the standby's old list excused a ship that had been away, and the ship had come back.
- Fix: being away excuses a follower only after a clean stop, at which the primary first makes it a newcomer.
- Test: `tests/faults/pair/standby_misses_that_a_pair_was_made.py`.
