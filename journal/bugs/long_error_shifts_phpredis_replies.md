# A long error shifted phpredis's replies

- **Found by:** the tester of clients.
- **How it showed:** after a `CONFLICT` on a long key, each GET gave the value asked for before.
- **Cause:** phpredis reads 4,096 bytes of a line.
- **Fix:** no error's text passes 4,000 bytes, and errors show 200 bytes of a key.
- **Test:** `tests/faults/answers/long_error_shifts_phpredis_replies.py`.
