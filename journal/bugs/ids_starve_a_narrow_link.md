# Shared IDs crowd out the data on a narrow link

- **Found by:** a check of the shared IDs.
- **Showed:** A ship at 9.6 kbit/s had a quarter of its versions after 25 s, and one with a tiny cap kept leaving its source.
- **Cause:** Each step had up to 64 KiB of IDs ahead of it, whatever the link carried, and the trickle was more than a tiny cap leaves.
- **Fix:** Followers acknowledge IDs, and a source keeps in flight only what the link has been seen to carry in a second. The trickle is at most an eighth of a cap.
- **Test:** `tests/faults/pair/ids_starve_a_slow_link_that_drops.py`. IDs are no longer shared, so its own script is gone.
