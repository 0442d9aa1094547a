# Delta files carried no revocations

- Found by: the tester of slices and ships.
- Showed: A relay that is updated by delta files never hears of a revocation, and feeds the revoked token commits made after it. A carried backup does bring the revocation.
- Cause: `replica/carried/download.cpp`
- Fix: The file carries the lists, and the follower saves the revocations before it takes the data.
- Test: `tests/faults/grants/delta_files_carry_no_revocations.py`.
