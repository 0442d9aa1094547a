# A follower forgot a promotion that it had been told of

- Found by: a check of the core.
- Showed: after a full disk or a restore, it confirmed 5 commits of 5 for the old primary.
- Cause: only `proofs` had the jump. That file needs room, and goes with the directory.
- Fix: the witness notes the jump too, and a follower is not counted by a primary whose voucher is below that.
- Test: `tests/faults/pair/full_follower_confirms_for_the_old_primary.py`, `tests/faults/pair/restored_follower_confirms_for_the_old_primary.py`.
