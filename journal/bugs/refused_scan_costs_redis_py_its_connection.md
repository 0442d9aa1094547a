# A refused SCAN cost redis-py a request

- **Found by:** the developer, in a chance failure of `test_a_ship_answers_for_its_ranges_and_for_nothing_else`.
- **How it showed:** in 2 runs of 24, the request after a refused `SCAN` got "Connection closed by server".
- **Cause:** the fix of `refused_scan_shifts_phpredis_replies` closes a connection that may be phpredis. The error and the close were two packets, and the next request could leave between them.
- **Fix:** every connection's last reply now shares a packet with its end (`TCP_CORK`), so a pool finds it closed and connects again before it sends. Only a `SCAN` in phpredis's spelling is closed at all. The close itself must stay: phpredis reads one byte of the error and takes the rest for its next reply, so after it the two kinds of client send the same bytes and need different numbers of replies. An error inside the reply's array keeps phpredis in step, but other clients take it for success. A client without a pool that names no library still has to connect again.
- **Test:** `test_a_refused_scan_costs_a_pool_no_request` in `tests/server/test_redis_requests.py`; the phpredis script now tries each form of `scan()`. The harness no longer reconnects by itself.
