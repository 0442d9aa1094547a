# A repeated slice set did not reach the ship

- Found by: the tester of slices and ships.
- Showed: A slice is newer than the backup or the promoted follower. The operator repeats the narrowing `slice set` on the new primary, as the manual says, and it succeeds. The ship then connects, goes on getting new commits of the withdrawn range, and does not get its new range. `slice list` shows the narrow ranges beside that ship's name.
- Cause: `fleet/source/root_grants.cpp` gives the name a new id. `fleet/source/source.cpp` then takes the old id's definition from the ship. `history/slice_catalog.cpp` shows only the newer.
- Fix: The last word on a name wins (`history/slice_names`). The primary signs no slice that a later definition or removal of its name has overruled, and brings it into line.
- Test: `tests/faults/grants/repeated_slice_set_does_not_reach_the_ship.py`.
