# A primary that fed nobody answered a ticket

- Found by: the tester of slices and ships.
- Showed: A restored primary says that it feeds nobody until `token confirm`. `delta make` there answers a revoked token's ticket, with new commits. A token for the whole database gets all of it.
- Cause: `replica/carried/download.cpp` and `node/replica_node.cpp` never ask the token gate.
- Fix: Every route now asks one gate, `fleet/source/token_gate`, before it begins and before each piece. An unsigned ticket also needs `--trust` after any revocation, since a thief could strip the signature.
- Test: `tests/faults/grants/held_primary_answers_a_revoked_ticket.py`.
