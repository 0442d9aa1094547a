# A restarted follower tried no relay

- Found by: a check of followers and relays.
- Showed: it stayed behind for as long as the primary was down.
- Cause: it dialled only the addresses that it was given.
- Fix: after 10 s it also tries the relays in its list of followers.
- Test: `tests/faults/fleet/returning_follower_finds_no_relay_without_the_primary.py`.
