# A commit that misses by less than the slack ends a pin

- **Found by:** a check of the store.
- **Showed:** With 400 MB of data and 70 MB free, a commit of 28 MB got NOSPACE and ended a pin that kept 2 MiB. So did one of 33 MB.
- **Cause:** A put must leave 4% of the data in room and waste together. `Room::least_for` left that out, so the commit looked as if it might fit.
- **Fix:** It counts all of that slack, since the waste is counted as room on the other side. In a sweep, 25 to 28 MB now spare the pin.
  For 24 MB, see [what is left](commit_that_barely_misses_ends_a_pin.md).
- **Test:** `tests/faults/full-disks/commit_within_the_slack_ends_a_pin.py`.
