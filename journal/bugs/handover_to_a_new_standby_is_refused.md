# A handover to a new standby waited for a ship at sea

- Found by: a check of the operator's tools.
- Showed: exit 6, where 0.2.0 passed.
- Cause: a stopping primary excused absent followers only if an established one stayed.
- Fix: any one that stays will do. So that its closed list cannot then excuse a ship that confirms after a restart, newcomers establish each other only once all have saved this run's list.
- Test: `tests/faults/pair/standby_misses_that_a_pair_was_made.py`, `tests/faults/promotion/handover_to_a_new_standby_is_refused.py`.
