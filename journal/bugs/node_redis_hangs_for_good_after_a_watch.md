# node-redis hung after a watch

- **Found by:** the tester of clients.
- **How it showed:** a program left a watch on, and its next call was never answered.
- **Cause:** node-redis frees the connection only once `RESET` succeeds, which was unknown.
- **Fix:** `RESET` works as in Redis, and logs out.
- **Test:** `tests/faults/answers/node_redis_hangs_for_good_after_a_watch.py`.
