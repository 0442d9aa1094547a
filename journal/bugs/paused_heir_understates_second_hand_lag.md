# A paused heir understates a second-hand lag

- Found by: the second tester of followers and relays.
- Showed: 22 s for a true 37.
- Cause: the time of the last word from the primary is when a heartbeat was read, and not when it was made.
- Fix: none yet, and none tried. It should use the heartbeat's proven date.
- Test: `tests/faults/fleet/paused_heir_understates_second_hand_lag.py`.
