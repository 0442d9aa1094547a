# A slow crowd with large values swelled the primary

- Found by: a second check of followers and relays.
- Showed: 636 MB with a cache of 64, and 406 after a restart.
- Cause: chunks without room waited in memory, each encoder kept two copies of its last value, and a chunk that was being made counted as 1 MiB.
- Fix: see [chunks in memory](../chunks-in-memory.md): 244 to 268 MB, and 143 to 192.
- Test: `tests/faults/fleet/slow_crowd_with_large_values_swells_the_primary.py`.
