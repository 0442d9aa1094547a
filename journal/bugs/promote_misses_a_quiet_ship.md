# `promote` did not hear of a ship with a long pace

- Found by: a check of the core.
- Showed: exit 6 for 28 s.
- Cause: the ship counted itself in step until its next report was due, though its relay had said that it was cut off.
- Fix: that word makes it `offline`, in which state it reports every second.
- Test: `tests/faults/promotion/promote_misses_a_quiet_ship.py`, `tests/faults/pair/takeover_waits_for_followers.py`.
