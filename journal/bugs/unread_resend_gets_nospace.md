# A resend that was not read got NOSPACE

- **Found by:** the developer of answers.
- **How it showed:** with the clients' buffers full, the resend of a commit that was made got 507 over HTTP, or `NOSPACE` within `MULTI`. Both say that nothing changed.
- **Cause:** the refusal came before the ID could be looked up, and only a request that began with `COMMIT ID` was treated as in doubt.
- **Fix:** whatever is refused unread and may hold an ID gets `TIMEOUT`: a POST, an inline command, `MULTI` or a request within it. A transaction that has no buffer for a request which it has read goes on to `EXEC`, which says `TIMEOUT` if there was an ID and `NOSPACE` if not. The cost is that a large POST without an ID is left in doubt too.
- **Test:** `tests/faults/answers/unread_resend_gets_nospace.py`, and two tests of `tests/server/test_limits.py`.
