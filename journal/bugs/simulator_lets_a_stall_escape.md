# The simulator let a stall escape

- Found by: a review with planted bugs.
- Showed: a follower that hung for 100 s failed 34 of 800 runs, against 138 under the older limit.
- Cause: time spent queued behind another's transfer was added to the limit.
- Fix: it no longer is. The failures with no bug planted are traced in [simulation.md](../simulation.md#when-stalls-end).
- Test: `LongStalls` in `tests/sim/regression_test.cpp`.
