# A renewal with a shorter chain was refused

- **How it showed:** a chain that no longer had a cross-signed root was "broken".
- **Cause:** that looks exactly like a chain that has lost an intermediate. Only the clients know which authority they trust.
- **Fix:** the renewal is taken, with a warning, and the missing intermediates are still sent until a restart. Both kinds of client accept that. A file that ends in its root is sent as it is.
- **Not chosen:** asking the machine's own authorities, which do not include a private one.
- **Test:** `tests/server/test_certificates.py`.
