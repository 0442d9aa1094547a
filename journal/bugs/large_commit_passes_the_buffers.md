# A large commit passes the buffers

- **Found by:** work on the server, as what was left of [large commits' memory](large_commits_take_memory_beyond_the_budget.md).
- **Shows:** one commit of 63 MB raises the peak by about 190 MB, whatever `--max-buffer-mb` is. With the default of 512 and a cache of 128, the peak passed those two by 145 MB for 16 such commits at once (3 were refused),
  by 42 MB for 8 commits of 400,000 keys, and by 9 MB for 64 values of 16 MiB. Each is one run.
- **Cause:** the budget counts the request, and then the parsed commit in its place. It counts neither the moment in which a thread has both, nor the writer's record, nor pages beyond the cache.
- **Fix, in part:** the log takes a commit of 64 KiB or more from its own bytes, and a commit past 8 MiB reserves its largest size instead of doubling. The script's figure fell from 192 to 132 MB, and it allows 128.
  The two copies that are left are 126 MB: the request and the commit, and later the commit and its pages. Transactions that read, and a group's entries, still get a copied record. It costs 72 MiB of addresses, untouched, for each such commit.
  An earlier attempt, which was lost, also copied large requests in turn under a lock, and reached 130. That was not built again.
- **Left:** Admitting a request only with some times its size free [failed](large_commits_take_memory_beyond_the_budget.md#what-was-tried-first). Not built: one turn for parsing large requests
  would bound that copy to 64 MB in all. The pages must be in memory until the commit is whole, so a cache under 64 MB would still be passed.
- **Test:** `tests/faults/limits/large_commit_passes_the_buffers.py`, which is expected to fail. `tests/faults/limits/large_commit_is_copied_for_the_log.py` guards what was gained.
