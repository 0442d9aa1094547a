# A late heartbeat hid lag

- Found by: a check of followers and relays.
- Showed: 5.8 s for a true 19 s.
- Cause: without a proof, a heartbeat was dated by its arrival.
- Fix: the lag is then the larger of that figure and the version's age by the node's wall clock.
- Test: `tests/faults/fleet/lag_is_understated_after_a_late_heartbeat.py`.
