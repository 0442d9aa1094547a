# A large commit passes the buffers (K39)

- **Found by:** work on the server, as what was left of [large commits' memory](large_commits_take_memory_beyond_the_budget.md).
- **Shows:** one commit of 63 MB raises the peak by about 190 MB, whatever `--max-buffer-mb` is. With the default of 512 and a cache of 128, the peak passed those two by 145 MB for 16 such commits at once (3 were refused),
  by 42 MB for 8 commits of 400,000 keys, and by 9 MB for 64 values of 16 MiB. Each is one run.
- **Cause:** the budget counts the request, and then the parsed commit in its place. It counts neither the moment in which a thread has both, nor the writer's record, nor pages beyond the cache.
- **Fix:** None. Admitting a request only with some times its size free [failed](large_commits_take_memory_beyond_the_budget.md#what-was-tried-first). Not built: writing the log's record from the commit's own bytes would save one copy,
  and one turn for parsing large requests would bound the second to 64 MB in all. The pages must be in memory until the commit is whole, so a cache under 64 MB would still be passed.
- **Test:** `tests/faults/limits/large_commit_passes_the_buffers.py`, which is expected to fail.
