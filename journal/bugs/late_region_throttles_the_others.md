# A late region throttled the others

- **Found by** the tester of "slices and ships".
- **How it showed:** Without `max-rate`, a delta was held to a fifth of an idle link while another region was late.
- **Cause:** The limit was 85% of the first smoothed sample, and kept that sample from growing.
- **Fix:** There is no limit until the rate has not risen by a tenth for 5 s, and it is measured again after a minute. A late region's steps compete with the body during each measurement. `link_shares_test.cpp` has a link whose speed changes.
- **Test:** `tests/faults/links/late_region_throttles_the_others.py`.
