# Large commits took memory beyond the budget

- **Found by:** work on the server, in [measuring](../client-memory.md).
- **How it showed:** one commit of 63 MB raised the peak by 317 MB, whatever `--max-buffer-mb` was.
- **Cause:** the budget counts a request once. Beside the parsed commit lay the store's record, the new pages and the log's record, twice, since its last eight bytes outgrew its buffer.
- **Fix:** the log reserves the whole record (254 MB), and frames one of over 8 MiB in the store's own buffer (190 MB). Its bytes, writes and syncs are the same.
  The record and the pages are still outside the budget, and [a group's primary](a_groups_large_commits_take_memory_beyond_the_budget.md) makes more copies.
- **Test:** `tests/faults/limits/large_commits_take_memory_beyond_the_budget.py`, and `Recovery.ReplaysRecordsThatWereTooLargeToBeCopied`.

## What was tried first

A large request was admitted only if some times its size stayed free, or nothing else was held. With a budget of 512 MB and a cache of 64, these are the MB by
which the peak passed those two, and how many requests got `NOSPACE`:

| Kept free | 64 values of 16 MiB | 16 commits of 63 MiB | 16 of a million keys | 16 reads of 4 million keys |
|---|---:|---:|---:|---:|
| Nothing | 154, none | 275, 8 | 260, none | 210, 12 |
| 4 times | 169, none | under, 12 | 248, 5 | 171, 13 |
| 8 times | 5, none | under, all | under, all | 157, 9 |

It failed. A request of many arguments grows its buffer step by step, so several are let in small and then starve each other, and honest commits are refused
before the peak falls. A lone commit gains nothing.
