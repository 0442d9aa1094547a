# A forgotten definition of a slice outranked a newer one

- Found by: the developer of the earlier fix, by reading.
- Showed: A primary's volume and clock are rolled back over a change of a slice. A later `slice set` or `slice remove` succeeds, but the ship brings the forgotten definition, and gets the withdrawn range.
- Cause: Only the clock ordered the two.
- Fix: The primary [holds its tokens](../grants-stay-withdrawn.md#a-rollback-with-the-clock) before it takes such a definition.
- Test: `tests/faults/grants/forgotten_slice_outranks_a_newer_one.py`.
