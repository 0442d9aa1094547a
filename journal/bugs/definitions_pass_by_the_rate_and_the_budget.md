# Slices' definitions passed by the rate

- **Found by** the tester of "slices and ships".
- **How it showed:** A follower with 128 kbit/s received 8.7 MB in 15 s.
- **Cause:** Only steps and pieces were counted.
- **Fix:** The link itself keeps the rate, and definitions go a few at a time.
- **Test:** `tests/faults/links/definitions_pass_by_the_rate_and_the_budget.py`.
