# A crash in a burst forgot bytes of the month

- **Found by** a tester of the fixes. The smaller lead of the saved count had caused it.
- **How it showed:** A follower that was killed as 10 MB/s began to arrive started with up to 1.5 MB less than it had shown.
- **Cause:** After an idle spell the saved count leads by only 256 KiB, which a burst passes before the next save.
- **Fix, in part:** Status shows the count only as far as it is saved. What arrives in the tick before such a crash can still go uncounted. A lead that covered any link would bring back the cost of each crash.
- **Test:** `tests/faults/links/crash_in_a_burst_forgets_the_months_bytes.py`. [Credit](burst_before_a_crash_goes_uncounted.md) closed the rest.
