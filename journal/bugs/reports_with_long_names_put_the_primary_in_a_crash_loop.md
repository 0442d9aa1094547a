# Long names in reports put the primary in a crash loop

- **Found by:** a check of limits.
- **How it showed:** the primary aborted at each honest follower's call, after restarts too.
- **Cause:** the saved list of followers could reach 25 MB, and sending over 20 MiB was an assertion.
- **Fix:** a reported token name is cut to the 64 bytes that a real one has at most, also in a saved list, so the
  largest list is under 19 MiB. Too large a message closes its link.
- **Test:** `tests/faults/limits/reports_with_long_names_put_the_primary_in_a_crash_loop.py`.
