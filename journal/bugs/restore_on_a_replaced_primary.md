# `restore` on a replaced primary deposed its successor

- Found by: a check of promotions and restores.
- Showed: exit 0, and commits that the promoted primary had acknowledged were abandoned.
- Cause: a sound witness excused every silent follower, though one of them had been promoted.
- Fix: `restore` has the verdict of `promote`, and listens at the primary's fleet address so that followers can answer.
- Test: `tests/faults/promotion/restore_on_a_replaced_primary.py`, `tests/faults/pair/restore_on_a_replaced_primary.py`.

It came back for an emptied member of a pair, whose witness passed for a lone primary's and so for proof that the backup had every
commit. A member's restore now always needs `--force`. Test: `tests/faults/pair/restore_on_a_replaced_primary.py`.
