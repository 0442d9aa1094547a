# A question about values passed by the rate

- **Found by** the tester of "failures at scale".
- **How it showed:** A ship with 50 kB/s received 8.5 MB in 20 s.
- **Cause:** The frame went straight to the link.
- **Fix:** The link itself keeps the rate, and sends a long frame in parts.
- **Test:** `tests/faults/links/question_about_values_ignores_the_max_rate.py`.
