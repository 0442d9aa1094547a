# A renamed follower without its witness counted twice

- Found by: a check of promotions and restores.
- Showed: a commit was acknowledged with one copy too few.
- Cause: only the name tied a new id to the old one, whose confirmation still stood.
- Fix: a new id voids all standing confirmations. One for an earlier version counts again once its follower reports a list that has the new id, which the old id never can.
- Test: `tests/faults/pair/renamed_node_counts_twice.py`.
