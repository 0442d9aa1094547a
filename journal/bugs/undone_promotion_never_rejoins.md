# A standby whose promotion was called off fetched snapshots for ever

- Found by: a check of promotions and restores.
- Showed: `LOADING` for good, and the advice in its message made it serve a version that no primary had.
- Cause: its data has a jump that abandons the running primary's versions.
- Fix: it says `diverged`, asks for nothing, and names both ways on. A `restore` in place of that data is refused. It does not drop the data by itself, which may be the only copy of the last commits.
- Test: `tests/faults/promotion/undone_promotion_never_rejoins.py`, `tests/faults/pair/undone_takeover_forgets_what_was_confirmed.py`.
