# A removed slice returned with its ship

- Found by: the tester of slices and ships.
- Showed: The same restore, where the slice had been removed. The operator repeats `slice set` and `slice remove`, confirms, and no slice is listed. The removed ship connects, brings its slice back, and is fed.
- Cause: As `repeated_slice_set_does_not_reach_the_ship`; `history/slice_catalog.cpp` adds a slice that the primary never had.
- Fix: The last word on a name wins (`history/slice_names`). The primary signs no slice that a later definition or removal of its name has overruled, and brings it into line.
- Test: `tests/faults/grants/removed_slice_returns_with_its_ship.py`.
