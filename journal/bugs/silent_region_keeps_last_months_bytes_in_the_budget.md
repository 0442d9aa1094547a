# A silent region kept last month's bytes in the budget

- **Found by** the tester of "known bugs, tried".
- **How it showed:** A ship restarted in a new month and could not reach one region, whose old 10 MB stopped the other.
- **Cause:** The supervisor added up counts of different months.
- **Fix:** The month is the earliest among regions that have had a source since they started, or else the latest of all. A region in an earlier month is charged only what it has used in this run of the supervisor. Always taking the latest would let one primary's clock void every other count.
- **Test:** `tests/faults/links/silent_region_keeps_last_months_bytes_in_the_budget.py`.
