# `promote` ignored what a late caller held

- Found by: a check of the changes to promotions.
- Showed: exit 0, though a ship called with 200 confirmed commits.
- Cause: the surveys after the jump only struck callers off.
- Fix: what each holds is judged too.
- Test: `tests/faults/pair/takeover_races_the_old_primary.py`.
