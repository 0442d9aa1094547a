# A restore from an archive forgot an earlier point's revocation

- Found by: the tester of known bugs.
- Showed: An archive has a revocation that a new primary forgot. A relay restored from that archive feeds the revoked token.
- Cause: `archive/directory.cpp` merges only later points.
- Fix: It merges the lists of all points.
- Test: `tests/faults/grants/archive_restore_forgets_an_earlier_points_revocation.py`.
