# A fast follower that resumes takes turns with slow links

- Found by: the developer of the fleet, by reading.
- Showed: 8 MB in 25 s, beside twelve slow followers that resumed a snapshot of 8 MB values.
- Cause: their next chunks filled the memory for such bodies.
- Fix: those chunks now go to the disk, and it gets 128 MB in 1.2 s. With `--spool-mb 16`, or on a full disk, it still gets nothing in 25 s. See [chunks in memory](../chunks-in-memory.md).
- Test: `tests/faults/fleet/resumer_takes_turns_with_slow_links.py`, which is expected to fail. Its control is the fixed case.
