# A commit at the edge of what fits ends a pin, and is refused

- **Found by:** the fixing of [the wider case](commit_within_the_slack_ends_a_pin.md), in a sweep of sizes.
- **Showed:** With 400 MB of data and 70 MB free, a commit of 24 MB ends a pin and still gets NOSPACE. It fits before the pin and the overwrites under it.
- **Cause (read, not traced):** `RoomWait::could_fit` counts all waste as room. The cleaner does not return all of it, and how much shows only after the pin has ended.
- **Tried:** Counting the put's slack took the largest such commit from 33 MB to 24 MB; 22 MB fits. No tighter estimate was built: one that is too low lets a pin keep
  a commit out for as long as it lasts, which is worse.
- **Fix:** [The policy](../room-policy.md) counts no waste, and ends a pin only if what it alone keeps suffices.
- **Test:** `tests/faults/full-disks/commit_that_barely_misses_ends_a_pin.py`.
