# A blocked CHANGES kept memory outside the budget

- **Found by:** a check of limits.
- **How it showed:** 40 clients with padded numbers held 1.9 GB.
- **Cause:** the wait kept a copy of the request.
- **Fix:** it keeps the parsed numbers and the bounds, which are at most 2 KiB.
- **Test:** `tests/faults/limits/blocked_changes_keep_memory_outside_the_budget.py`.
