# A transaction of short appends is too large

- **Found by:** the tester of clients.
- **How it showed:** a transaction that appended one byte to each of eight values of 10 MB was "over the limit of 64 MiB".
- **Cause:** a gap in the manual. The limit is deliberate: [an append copies a value that is stored](../append.md#what-it-costs), and a commit is applied in memory as a whole.
  So the commit can cost as much memory and disk as puts of those values.
- **Fix:** the protocol's limits say that `APPEND` counts the whole value. The program is unchanged.
- **Test:** `test_appends_count_their_whole_values_against_the_limit_of_a_commit` in `tests/server/test_redis_requests.py`. It pins the limit, and so passed before too.
