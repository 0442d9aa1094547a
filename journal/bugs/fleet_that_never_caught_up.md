# A trial fleet never caught up

- Found by: a trial run, whose logs were lost.
- Showed: once, and not in five more starts.
- Cause: not known. Six ways for a follower to stay behind for good were found and fixed since, of which a circle of redirects, a pace and a clone's id need no fault.
- Fix: none of its own. It did not show in 1,500 cluster seeds and 60 of ships, nor in a run of the history checker on real processes
  with only the primary named, under fifteen kinds of fault.
- Test: `tests/fleet/convergence_test.cpp` sets fleets up as the manual does, and so does one plan of `tests/history/test_faults.py`. None shows the bug.
