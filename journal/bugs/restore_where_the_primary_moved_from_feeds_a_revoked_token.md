# A restore where the primary once ran fed a revoked token

- Found by: the tester of assumptions about libraries.
- Showed: After a planned move, with no promotion, an archive is restored on the former machine, and a revoked token is fed. A fix that only compares jumps will probably miss it.
- Cause: `replica/offline/restore.cpp` trusted the list beside any sound witness.
- Fix: Every promotion and every restore of a primary holds the tokens until `token confirm`. The rule that guessed when a list was current is deleted.
- Test: `tests/faults/grants/restore_where_the_primary_moved_from_feeds_a_revoked_token.py`.
