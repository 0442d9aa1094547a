# A paced follower showed abandoned data for a whole pace

- Found by: a second check of followers and relays.
- Showed: the undone value, 30 s after a restore.
- Cause: the pace held back the snapshot.
- Fix: it does not hold back a follower whose version was abandoned.
- Test: `tests/faults/fleet/paced_follower_shows_abandoned_data_for_a_whole_pace.py`.
