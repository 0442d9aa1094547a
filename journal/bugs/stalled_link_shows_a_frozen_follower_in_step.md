# A stalled link shows a frozen follower in step

- Found by: the second tester of followers and relays.
- Showed: `in_step` for 2 s, on reports that were 12 s old.
- Cause: a report is dated by its arrival.
- Fix: none yet. Reports would have to name the last pulse that their sender saw: see [late reports](../every-follower-converges.md#late-reports).
- Test: `tests/faults/fleet/stalled_link_shows_a_frozen_follower_in_step.py`.
