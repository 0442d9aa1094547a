# A follower kept dropping its paced relay

- Found by: a check of followers and relays.
- Showed: 6 drops of a sound link in 25 s.
- Cause: the relay's pulses said that it was in step, and showed versions that it did not send.
- Fix: a relay that lags by 2 s says that it is catching up, whatever its pace.
- Test: `tests/faults/fleet/follower_of_a_paced_relay_keeps_dropping_it.py`.
