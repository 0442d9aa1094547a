# A paused heir understates a second-hand lag

- Found by: a second check of followers and relays.
- Showed: 22 s for a true 37.
- Cause: the time of the last word from the primary is when a heartbeat was read, and not when it was made.
- Fix: the primary [states what it has heard](../every-follower-converges.md#what-an-heir-knows-of-the-others), and the heir infers nothing.
- Test: `tests/faults/fleet/paused_heir_understates_second_hand_lag.py`, and `tests/fleet/late_reports_test.cpp`.
