# A paced follower loaded for a whole pace

- Found by: a check of followers and relays.
- Showed: LOADING one version short, for an hour.
- Cause: the pace held back every body.
- Fix: a loading follower gets bodies to the source's newest version, whatever its pace.
- Test: `tests/faults/fleet/paced_follower_loads_for_a_whole_pace.py`.
