# Part of a snapshot shut out a relay

- Found by: a check of followers and relays.
- Showed: an empty follower stayed `loading` beside a relay that had a version for it.
- Cause: a part was given up only if the follower had a base.
- Fix: it is given up for any version that is of use, after a wait that grows with the part.
- Test: `tests/faults/fleet/part_of_a_snapshot_shuts_out_a_relay.py`.
