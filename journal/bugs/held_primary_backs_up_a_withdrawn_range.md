# A primary that fed nobody backed up a slice

- Found by: the tester of known bugs.
- Showed: A restored primary says that it feeds nobody until changes of slices are repeated. `backup --slice` there writes new commits of a withdrawn range.
- Cause: `node/replica_node.cpp` never asks the token gate.
- Fix: Every route now asks one gate, `fleet/source/token_gate`, before it begins and before each piece.
- Test: `tests/faults/grants/held_primary_backs_up_a_withdrawn_range.py`.
