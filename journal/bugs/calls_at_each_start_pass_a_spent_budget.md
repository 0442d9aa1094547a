# The calls at each start pass a spent budget

- **Found by:** the tester of the operator's tools.
- **Showed:** Ten restarts took a follower to 135 kB of a budget of 100.
- **Cause:** An overdrawn follower calls at each start and every six hours, whatever is left.
- **Fix:** None; it is the known issue `calls-past-budget`. Those calls are how a ship with a wrong clock learns of the new month, so to stop them could keep it silent for good.
  A start that skips its call needs the time of the last one on disk, by a clock that may be the wrong one.
- **Tried:** no call with under 8 KiB left, unless the clock was reset or the follower cannot serve. The ten restarts then ended at 92 kB. But such a follower heard of no revocation or promotion until
  the month's end, which breaks another promise, and one with a reset clock still reached 135 kB. It was left out.
- **Test:** `tests/faults/links/calls_at_each_start_pass_a_spent_budget.py`, expected to fail.
