# The calls at each start pass a spent budget

- **Found by:** the tester of the operator's tools, in session 4.
- **Showed:** Ten restarts took a follower to 135 kB of a budget of 100.
- **Cause:** An overdrawn follower calls at each start and every six hours, whatever is left.
- **Fix:** None; it is the known issue `calls-past-budget`, and nothing was built. Those calls are how a ship with a wrong clock learns of the new month, so to stop them could keep it silent for good.
  A start that skips its call needs the time of the last one on disk, by a clock that may be the wrong one.
- **Test:** `tests/faults/links/calls_at_each_start_pass_a_spent_budget.py`, expected to fail.
