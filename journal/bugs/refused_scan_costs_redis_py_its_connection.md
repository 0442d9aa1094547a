# A refused SCAN costs redis-py its connection

- **Found by:** the lead, in a chance failure of `test_a_ship_answers_for_its_ranges_and_for_nothing_else`.
- **Showed:** In 2 runs of 24, the request after a refused `SCAN` got "Connection closed by server".
- **Cause:** The fix of `refused_scan_shifts_phpredis_replies` closes any RESP2 connection that has named no library, as Debian's redis-py has not. The next request can cross the close.
- **Fix:** None. The old bug gave phpredis other keys' values, which is worse, so the close stays, and the README lists this.
- **Test:** None. The harness now drops its own connection after such an error; the test's checks are unchanged. Nobody else has checked that.
