# A standby with `--source` never dialled its primary

- Found by: a check of promotions and restores.
- Showed: `promote` exited 0 beside a primary that it could reach, and never fenced it.
- Cause: only the source was saved as the address of a primary.
- Fix: both `--primary` and `--source` are saved.
- Test: `tests/faults/promotion/standby_with_a_source_ignores_the_primary.py`, `tests/faults/pair/takeover_again_deposes_the_primary.py`.
