# A restarted follower was taken for a clone

- Found by: a check of followers and relays.
- Showed: a new id, and an `absent` row for the old.
- Cause: late reports of the earlier run counted as signs of life.
- Fix: the earlier run must answer a pulse that was sent after the later run began.
- Test: `tests/faults/fleet/restarted_follower_is_taken_for_a_clone.py`.
