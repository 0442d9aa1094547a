# `promote` believed a revoked node

- Found by: a check of promotions and restores.
- Showed: exit 0 on that node's list, and 200 confirmed commits were lost.
- Cause: the survey never looked at revocations.
- Fix: it merges every node's, takes no word from a covered one, and begins again if it learns of one late.
- Test: `tests/faults/pair/takeover_believes_a_revoked_node.py`.
