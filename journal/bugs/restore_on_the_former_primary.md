# `restore` trusted a witness from before a promotion

- Found by: a check of promotions and restores.
- Showed: exit 0, and commits that the promoted primary had acknowledged were abandoned.
- Cause: a sound witness excused every silent follower, though one of them had been promoted.
- Fix: `restore` has the verdict of `promote`, and listens at the primary's fleet address so that followers can answer.
- Test: `tests/faults/promotion/restore_on_the_former_primary.py`, `tests/faults/pair/restore_on_a_replaced_primary.py`.
