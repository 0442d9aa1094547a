# A kill cost more of a transfer than promised

- Found by: a check of followers and relays.
- Showed: 27 MiB again for each kill, against 18.
- Cause: a large cache widened the window to 24 MiB.
- Fix: the window is always 8 MiB: 11 MiB again for each kill. A link can run less far ahead of a slow part of a delta.
- Test: `tests/faults/fleet/killed_follower_repeats_more_than_promised.py`.
