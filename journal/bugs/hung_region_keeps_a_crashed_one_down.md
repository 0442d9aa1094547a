# A hung region kept a crashed one down

- **Found by** the tester of "known bugs, tried".
- **How it showed:** A hung region was removed. Another crashed, and was still down after 60 s.
- **Cause:** Nothing started while any region was leaving, and a stop had no deadline.
- **Fix:** Only a new region waits, and a follower is killed 30 s after SIGTERM. For that long the caches may add up to more than `cache-mb`.
- **Test:** `tests/faults/links/hung_region_keeps_a_crashed_one_down.py` and `hung_region_keeps_a_new_one_down.py`.
