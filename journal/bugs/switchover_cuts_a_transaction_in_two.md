# A switchover has ioredis make half a transaction (open)

- Found by: the tester of the fix that keeps a connection open in its `MULTI`. It is older than that fix.
- Showed: with `multi({pipeline: false})`, the first `SET` is queued, and the primary is switched over. The second `SET` is made alone, and `EXEC` is refused.
- Cause, by reading: a former primary closes its connections, also within a transaction, and ioredis goes on silently in a new one. Any broken connection should do the same.
- Fix: none was tried. A former primary could keep the connection until `EXEC`, as it does for a moment for a watch.
- Test: `tests/faults/pair/switchover_cuts_a_transaction_in_two.py`, as the known issue `half-transaction`.
