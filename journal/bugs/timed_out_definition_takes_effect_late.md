# A slice set that timed out took effect long after

- Found by: the developer of the fix for `timed_out_definition_undoes_a_confirmed_one`.
- Showed: after a takeover the slice was as before, and it was widened only when the old primary returned.
- Cause: a primary saved a definition before any other member had it, and members merged all that they had.
- Fix: a definition takes effect only when its entry is committed, and is dropped with an entry that is not.
- Test: `tests/faults/grants/timed_out_definition_takes_effect_late.py`.
