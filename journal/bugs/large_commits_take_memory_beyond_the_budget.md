# Large commits take memory beyond the budget (K26, open)

- **Found by:** the developer of the server, in [measuring](../client-memory.md).
- **How it showed:** one commit of 63 MB raises the peak by 317 MB, whatever `--max-buffer-mb` is.
- **Cause:** the budget counts a request once. The parsed commit, the store's record, the log's record and the new pages are further copies.
- **Test:** `tests/faults/limits/large_commits_take_memory_beyond_the_budget.py`, expected to fail.

## What was tried

A large request was admitted only if some times its size stayed free, or nothing else was held. With a budget of 512 MB and a cache of 64, these are the MB by
which the peak passed those two, and how many requests got `NOSPACE`:

| Kept free | 64 values of 16 MiB | 16 commits of 63 MiB | 16 of a million keys | 16 reads of 4 million keys |
|---|---:|---:|---:|---:|
| Nothing | 154, none | 275, 8 | 260, none | 210, 12 |
| 4 times | 169, none | under, 12 | 248, 5 | 171, 13 |
| 8 times | 5, none | under, all | under, all | 157, 9 |

It failed. A request of many arguments grows its buffer step by step, so several are let in small and then starve each other, and honest commits are refused
before the peak falls. A lone commit gains nothing. A real fix would write the log from the request's own bytes, and apply a large commit in parts.
