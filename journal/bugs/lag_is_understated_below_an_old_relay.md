# Lag was understated below a relay of 0.1.0

- Found by: a check of followers and relays.
- Showed: `in_step` with 88 ms for a true 1,229.
- Cause: the relay's own echo was taken for the primary's.
- Fix: the ping also goes up as a challenge, and the first new heartbeat after its voucher is the proof. A relay of 0.2.0 below one of 0.1.0 has the same bug, and
  passes its false proofs on until either is upgraded. Distrusting all relays of 0.2.0 was not built: each follower would cost the primary a signature a second throughout an upgrade.
- Test: none, since such relays are refused.
