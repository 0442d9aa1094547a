# A Sentinel client stayed on a standby

- **Found by:** the tester of clients.
- **How it showed:** after a switchover, every read of a redis-py client missed the last commit.
- **Cause:** another member still named the old primary, which closed only connections from before its demotion.
- **Fix:** a connection from the 2 s after a demotion is ended at its first later read. See [the design](../stock-clients-and-errors.md).
- **Test:** `tests/faults/answers/sentinel_client_stays_on_a_standby.py`.
