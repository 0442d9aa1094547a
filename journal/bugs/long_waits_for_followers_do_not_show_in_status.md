# Long waits for followers did not show

- **Found by:** a check of limits.
- **How it showed:** every commit waited 6 s, and status said nothing.
- **Cause:** any progress restarted the clock.
- **Fix:** status goes by the age of the oldest waiting commit.
- **Test:** `tests/faults/limits/long_waits_for_followers_do_not_show_in_status.py`.
