# One relay's reports stopped a group's commits

- **Found by:** a check of limits.
- **How it showed:** 5 MB of reports every 2 s left 39 of 40 s without a commit.
- **Cause:** each reported follower cost passes over the whole list, on the loop that sends heartbeats.
- **Fix:** full tables choose what to drop an eighth at a time, departures and newcomers are indexed, a round of
  advice has a bound on its work, and a link yields the loop after 128 KiB. The longest gap is 0.3 s.
- **Test:** `tests/faults/limits/one_relays_reports_stop_a_groups_commits.py`.
