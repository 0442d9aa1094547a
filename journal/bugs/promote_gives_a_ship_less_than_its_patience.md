# `promote` gives a ship less than its patience

- Found by: a review of 0.3.0.
- Showed: `--patience 30s` gave up on a ship after 4.5 s.
- Cause: the survey waited three silences for callers, and dialled each address once.
- Fix: it waits and redials until all have answered or the patience is over. See ../forbid-and-never-permit.md.
- Test: `tests/faults/promotion/promote_gives_a_ship_less_than_its_patience.py`.
