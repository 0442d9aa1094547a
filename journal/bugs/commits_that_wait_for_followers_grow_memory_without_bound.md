# Commits that waited for followers grew memory without bound

- **Found by:** a check of limits.
- **How it showed:** 1.2 million resends held 1.9 GB with every client gone, and no TIMEOUT came.
- **Cause:** each waiting commit kept its closed connection, a batch's first 8 KiB were not counted, and results left
  in the order of the whole loop, so a refusal queued behind the first wait.
- **Fix:** a commit keeps only a small record of its connection, all of a batch counts, and results are ordered for
  each connection. Too many commits without clients make new ones get TIMEOUT. See [client
  budgets](../client-budgets.md).
- **Test:** `tests/faults/limits/commits_that_wait_for_followers_grow_memory_without_bound.py`.
