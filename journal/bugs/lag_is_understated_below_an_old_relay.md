# Lag was understated below a relay of 0.1.0

- Found by: the tester of followers and relays.
- Showed: `in_step` with 88 ms for a true 1,229.
- Cause: the relay's own echo was taken for the primary's.
- Fix: the ping also goes up as a challenge, and the first new heartbeat after its voucher is the proof.
- Test: `tests/faults/fleet/lag_is_understated_below_an_old_relay.py`.
