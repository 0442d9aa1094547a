# phpredis took a refused GET for an absent key

- **Found by:** the tester of clients, as a lead.
- **How it showed:** on a follower without `--plain-reads`, `get()` gave `false`, as for a key that is not there.
- **Cause:** the refusal began with `ERR`, for which phpredis does not throw.
- **Fix:** it begins with `READONLY`, as a standby's does.
- **Test:** `test_only_the_primary_serves_plain_reads_unless_the_operator_chooses`.
