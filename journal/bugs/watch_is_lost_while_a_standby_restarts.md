# A watch was lost while a standby restarted

- **Found by:** the tester of clients.
- **How it showed:** two node-redis programs were both told that they had booked one slot.
- **Cause:** a waiting primary answered EXEC with `READONLY`, on which node-redis sends MULTI to EXEC again, unwatched.
- **Fix:** a watched EXEC gets `EXECABORT` with the reason, as in Redis. A primary that steps down answers a watching connection before it closes it. See [the design](../stock-clients-and-errors.md).
- **Test:** `tests/faults/answers/watch_is_lost_while_a_standby_restarts.py`.
