# A badly worded read was queued in a transaction

- **Found by:** a check of clients.
- **How it showed:** `RANGE a b UP` after `MULTI` got `QUEUED`, and `EXEC` got `ERR` where a client expects `EXECABORT`.
- **Cause:** reads were parsed only when they ran. The same held for `CHANGES` and `AT`.
- **Fix:** they are also parsed when queued.
- **Test:** `test_a_badly_worded_read_is_refused_when_it_is_queued` in `tests/server/test_resp.py`.
