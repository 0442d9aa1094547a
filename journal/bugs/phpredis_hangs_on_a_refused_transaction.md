# phpredis hung on a refused transaction

- **Found by:** the tester of clients.
- **How it showed:** `exec()` blocked for 60 s.
- **Cause:** phpredis takes EXEC's error for the head of an array.
- **Fix:** a follower refuses the write when it is queued. After any other error of EXEC, a silent client is closed in 3 s, so phpredis throws, though without the reason. See [the design](../stock-clients-and-errors.md).
- **Test:** `tests/faults/answers/phpredis_hangs_on_a_refused_transaction.py`.
