# A ship's second computer regained a withdrawn range

- Found by: the tester of known bugs.
- Showed: A promotion misses a narrowing that a ship's second computer has. That computer follows the first, and is sent the withdrawn range again, with new commits.
- Cause: `fleet/source/slice_file.cpp`: a holder of a slice learns no definition from its follower.
- Fix: The holder of a slice learns a later definition from its follower, and a follower takes no data by an earlier one than its own.
- Test: `tests/faults/grants/second_computer_regains_a_withdrawn_range.py`.
