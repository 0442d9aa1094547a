# A paced follower stayed damaged for a whole pace

- Found by: a check of followers and relays.
- Showed: CORRUPT with an idle link.
- Cause: the pace held back repairs.
- Fix: each request is answered at once.
- Test: `tests/faults/fleet/paced_follower_stays_damaged_for_a_whole_pace.py`.
