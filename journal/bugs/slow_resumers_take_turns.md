# Slow followers that resume take turns with each other

- Found by: work on the fleet. It is what the [fast lane](../chunks-in-memory.md#the-fast-lane) leaves.
- Showed: of twelve slow followers that resumed a snapshot of 8 MB values under `--spool-mb 16`, six got nothing for 8 s.
- Cause: each needs its next chunk for as long as its link takes to carry it, and neither the disk nor the memory may hold them all.
- Fix: lanes borrow the memory that others leave, [admit the bodies that fit, and queue the rest](../chunks-in-memory.md#admit-what-fits-and-queue-the-rest).
- Test: `tests/faults/fleet/slow_resumers_take_turns.py`.
