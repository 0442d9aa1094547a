# A stopping primary waited for its next usual seal

- Found by: a check of the operator's tools.
- Showed: with `--seal-interval 10s`, a planned handover lost 100 of 100 commits. 0.2.0 did the same.
- Cause: the hand-over gives up after 5 s.
- Fix: it seals at once.
- Test: `tests/faults/promotion/stopping_primary_makes_no_last_seal.py`, `tests/faults/pair/handover_loses_what_the_standby_was_told_of.py`.
