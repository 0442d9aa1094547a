# A staged delta was lost when the relay was cut off

- Found by: a check of followers and relays.
- Showed: 171 and 201 MB for a delta of 100.
- Cause: the relay gave up the follower's part after 4 s, even with nothing to offer in its place.
- Fix: the part is given up only for a version that is of use, after a wait that grows with the part.
- Test: `tests/faults/fleet/staged_delta_is_lost_when_the_relay_is_cut_off.py`.
