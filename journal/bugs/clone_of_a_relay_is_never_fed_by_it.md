# A clone of a relay was never fed by it

- Found by: the tester of followers and relays.
- Showed: `offline` for good, with nothing in its log.
- Cause: the relay found the caller's id in its own path and took it for a cycle, so no report of the clone reached anyone.
- Fix: a caller with the relay's id and another run is told to take a new id. So is one with the id of a relay further up, if it has no source or no follower while a proof comes through that relay.
- Test: `tests/faults/fleet/clone_of_a_relay_is_never_fed_by_it.py`.
