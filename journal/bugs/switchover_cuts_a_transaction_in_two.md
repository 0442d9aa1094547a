# A switchover had ioredis make half a transaction

- **How it showed:** with `multi({pipeline: false})`, the `SET` after a switchover was made alone. A `WATCH` was dropped likewise, if its `EXEC` came more than 2 s later.
- **Cause:** a former primary closed its connections, and ioredis goes on silently in a new one. With the manual's `failoverDetector` it also left by itself.
- **Fix:** a connection with an open `MULTI` or `WATCH` stays until it has been refused. The manual has `reconnectOnError` in place of `failoverDetector`.
- **What no server can mend:** a connection that the network or a crash breaks. Redis 7.0 and Valkey store the same wrong values. With `retryStrategy: null`, which the manual advises for transactions, none of the three does.
- **Test:** `tests/faults/pair/switchover_cuts_a_transaction_in_two.py`, `tests/faults/clients/switchover_drops_a_slow_clients_transaction.py`, `tests/clients/test_broken_connections.py`.
