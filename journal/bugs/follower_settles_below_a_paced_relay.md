# A follower settled below a paced relay

- Found by: a second check of followers and relays.
- Showed: 50 s behind, beside a relay that was in step.
- Cause: it took the first listed relay that answered, and then looked only at its own addresses. No release had it.
- Fix: listed relays that are in step get the first turn, and a late one is left for another in the list.
- Test: `tests/faults/fleet/follower_settles_below_a_paced_relay.py`.
