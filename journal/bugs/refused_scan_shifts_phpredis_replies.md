# A refused SCAN shifted phpredis's replies

- **Found by:** the tester of clients.
- **How it showed:** after `OUTSIDE`, each GET gave the value asked for before.
- **Cause:** phpredis leaves the text of SCAN's error unread.
- **Fix:** a connection that may be phpredis is closed after such an error.
- **Test:** `tests/faults/answers/refused_scan_shifts_phpredis_replies.py`.
