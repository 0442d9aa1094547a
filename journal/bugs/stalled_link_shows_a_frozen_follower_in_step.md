# A stalled link shows a frozen follower in step

- Found by: a second check of followers and relays.
- Showed: `in_step` for 2 s, on reports that were 12 s old.
- Cause: a report is dated by its arrival.
- Fix: a report names the last stamp that its sender had from the source: see [late reports](../every-follower-converges.md#late-reports).
- Test: `tests/faults/fleet/stalled_link_shows_a_frozen_follower_in_step.py`, and `tests/fleet/late_reports_test.cpp`.
