# `promote` overlooked a ship that shared its name

- Found by: a check of promotions and restores.
- Showed: exit 0, and 200 confirmed commits were lost.
- Cause: a namesake of an established follower counted at once, and an absent one was marked replaced whatever it held, yet counted when it returned.
- Fix: every new id needs an introduction. A follower is replaced only once its namesake has all that it can have had, and is then a newcomer again.
- Test: `tests/faults/pair/takeover_overlooks_a_namesake.py`.
