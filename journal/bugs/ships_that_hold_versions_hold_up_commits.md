# Ships that held versions held up commits

- Found by: work on the fleet, in trying the limit of the first fix.
- Showed: commits' p99 rose from 0.03 s to 8 and 28 s, with four ships and only 20 to 35 MB of held pages.
- Cause: each version kept its unsaved pages in memory, out of the commits' room. And four encoders left a checkpoint a small share of the disk's reads.
- Fix: a target that is held for long is spilled to a file, and one body at a time reads the disk while commits are short of room. See [the convoy](../the-convoy.md#spilling-a-target).
- Test: `tests/faults/fleet/ships_that_hold_versions_hold_up_commits.py`, `tests/transfer/spilled_tree_test.cpp` and `tests/fleet/spool_test.cpp`.
