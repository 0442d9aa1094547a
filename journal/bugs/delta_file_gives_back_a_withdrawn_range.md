# A delta file gave back a withdrawn range

- Found by: the tester of slices and ships.
- Showed: A promotion misses a narrowing that the ship has. The ship's ticket holds the later signed definition, but `delta make --slice` answers by the earlier one. The ship applies it, which erases the only record of the change, so its link then feeds it that range too.
- Cause: `replica/carried/download.cpp` has no `learn_from`. `history/position.cpp` refuses an older definition only at the same version.
- Fix: A node learns the definition and the revocations in a ticket, and a follower takes no data by an earlier definition than its own.
- Test: `tests/faults/grants/delta_file_gives_back_a_withdrawn_range.py`.
