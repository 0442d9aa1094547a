# `promote` ignored a former primary's fence and witness

- Found by: a check of promotions and restores.
- Showed: exit 0, although the witness named a version that was then abandoned.
- Cause: the directory was opened as a follower, which replaced the witness, before any check.
- Fix: `promote` reads the directory as `restore` does, and shares its verdict.
- Test: `tests/faults/promotion/promote_forgets_the_fence.py`, `tests/faults/pair/takeover_forgets_that_it_was_replaced.py`, `tests/faults/pair/primary_put_back_takes_over.py`.
