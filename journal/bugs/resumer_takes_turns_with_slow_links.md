# A fast follower that resumes takes turns with slow links

- Found by: work on the fleet, by reading.
- Showed: 8 MB in 25 s, beside twelve slow followers that resumed a snapshot of 8 MB values.
- Cause: their next chunks filled the memory for such bodies.
- Fix: those chunks now go to the disk, and it gets 128 MB in 1.2 s. With `--spool-mb 16`, or on a full disk, it uses a [fast lane](../chunks-in-memory.md#the-fast-lane), and gets them in 1.0 s.
  The slow followers [still take turns](slow_resumers_take_turns.md) with each other there.
- Test: `tests/faults/fleet/resumer_takes_turns_with_slow_links.py`, and `tests/fleet/spool_test.cpp` for slow links that have no cap.
