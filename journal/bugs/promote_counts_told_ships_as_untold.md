# `promote` exited with 6 though every ship had been told

- Found by: a check of the operator's tools.
- Showed: in 10 runs of 10, with ships that had settled below a relay. A retry in `succession_rule_test.cpp` had hidden the same in 2 seeds of 200.
- Cause: a ship that had called once was expected to call again.
- Fix: as in promote_leaves_a_relays_ship_untold.md. The retry is gone.
- Test: `tests/faults/promotion/promote_counts_told_ships_as_untold.py`, `tests/faults/pair/takeover_waits_for_followers.py`.
- Wrong guess: that one more survey would do. 7 seeds of 1,500 still failed: a ship called only during it, or had only the primary's address and tried listed relays seldom. Surveys now tell their callers, and repeat for up to 20 s. All 1,500 pass.
