# One fast clock bars every later promotion

- Found by: a review of 0.3.0.
- Showed: after a promotion with a clock a year fast, every promotion and restore exited 2 for a year.
- Cause: a jump had to reach the clock.
- Fix: `fresh_version` strides past the known versions when the clock is of no use. See ../forbid-and-never-permit.md.
- Test: `tests/faults/promotion/one_fast_clock_bars_every_later_promotion.py`.
