# A damaged list of revocations failed open

- Found by: the tester of known bugs.
- Showed: One bit rots in each copy of the list. The primary says `serving`, with no reason, and feeds the revoked token.
- Cause: `replica/saved_revocations.cpp` fails open.
- Fix: The node keeps the sound entries, saves the list as in doubt, and feeds nobody. `token confirm` ends that on a primary, and a source's list on a relay. A primary that has lost a slice's definition does the same.
- Test: `tests/faults/grants/damaged_revocations_feed_a_revoked_token.py`.
