# A damaged `fleet` on the primary emptied every list

- Found by: a check of promotions and restores.
- Showed: `promote` exited 0 without the ship that had confirmed 200 commits.
- Cause: damage read as an empty list, whose next edition replaced every copy.
- Fix: the primary starts from its notes of followers, and every node keeps whom a later list lacks without their having been forgotten.
- Test: `tests/faults/pair/damaged_file_hides_the_standby.py`.
