# redis-py read from a former primary for 2 s

- **Found by:** the developer of answers, as what was left of `sentinel_client_stays_on_a_standby`.
- **How it showed:** with the manual's settings, reads in the 2 s after a switchover could come from the old primary, and lag.
- **Cause:** a far member names the old primary once more. redis-py, unlike the other clients, does not check with `ROLE`, so it looks like any reader of a standby.
- **Fix:** the manual's settings and the example send `ROLE` on connecting, through `redis_connect_func`. Each read then costs a round trip between members, as it does with ioredis and node-redis. No server can do it alone: a primary may step down between any member's answer and the client's connection.
- **Test:** `tests/faults/answers/redis_py_reads_from_a_former_primary.py`, which runs the manual's code.
