# A paused primary showed a frozen follower in step

- Found by: a check of followers and relays.
- Showed: `in_step` for 2 s, on reports that were 8 s old.
- Cause: reports were dated when they were read.
- Fix: for half a second after a pause of its own, a source dates them at the start of the pause.
- Test: `tests/faults/fleet/paused_primary_shows_a_frozen_follower_in_step.py`.
