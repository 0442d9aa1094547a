# Password guesses are not rate-limited (K30, open)

- **Found by:** the documents' own list of limits.
- **How it showed:** any number of guesses is checked, five to a RESP connection.
- **Cause:** nothing counts them by their source.
- **Fix:** none yet, and none was built. A delay is beaten by parallel connections. A limit for each address lets a
  stranger behind the same proxy lock out honest clients, which a long random password does not.
- **Test:** `test_a_stream_of_guesses_is_not_all_checked` in `tests/server/test_reload.py`, expected to fail.
