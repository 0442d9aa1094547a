# A trial fleet never caught up (K20)

- Found by: a trial run, whose logs were lost.
- Showed: once, and not in five more starts.
- Cause: not known. Six ways for a follower to stay behind for good were found and fixed since, of which a circle of redirects, a pace and a clone's id need no fault.
- Fix: none of its own. It did not show in 1,500 cluster seeds and 60 of ships.
- Test: `tests/fleet/convergence_test.cpp` sets fleets up as the manual does.
