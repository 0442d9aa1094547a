# A killed rescue needed --force (N2)

- Found by: a check of promotions and restores.
- Showed: on 0.2.0 the second `restore` exits 6 after 9 of 74 kills, and now after none.
- Cause: the first try's own jump was taken for a commit that would be lost.
- Fix: a jump that no commit has followed has nothing to lose (`Lineage::before_jumps`). That came with the shared verdict.
- Test: `tests/faults/promotion/rescue_restore_is_killed.py`.
