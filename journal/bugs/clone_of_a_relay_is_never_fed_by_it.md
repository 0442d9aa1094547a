# A clone of a relay was never fed by it

- Found by: a check of followers and relays.
- Showed: `offline` for good, with nothing in its log.
- Cause: the relay found the caller's id in its own path and took it for a cycle, so no report of the clone reached anyone.
- Fix: a caller with the relay's id and another run is told to take a new id. For the id of a relay further up, that relay is asked whether the run is its own. The first try judged by whether the caller had a source while proofs came through that relay, and took a real relay with a flapping link for a clone.
- Test: `tests/faults/fleet/clone_of_a_relay_is_never_fed_by_it.py`.
