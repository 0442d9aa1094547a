# A damaged leaf at a range's edge stopped a widening

- **Found by** a tester of the fixes.
- **How it showed:** A ship whose last leaf of one range had rotted was sent the same body for ever once the next range grew downwards.
- **Cause:** A copied cell is sought from the cursor, which lay in the damaged leaf, since that reaches over the gap between the ranges.
- **Fix:** A held cell that follows a range with floor 0 is sent by its key.
- **Test:** `tests/faults/links/damaged_edge_leaf_stops_a_widening.py`.
