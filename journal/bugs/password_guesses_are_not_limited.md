# Password guesses are not rate-limited (as first recorded)

- **Found by:** the documents' own list of limits.
- **How it showed:** any number of guesses is checked, five to a RESP connection.
- **Cause:** nothing counts them by their source.
- **Fix:** [came later](password_guesses_are_not_slowed.md). A delay is beaten by parallel connections. A limit for each address lets a
  stranger behind the same proxy lock out honest clients, which a long random password does not.
- **Test:** `tests/server/test_guesses.py`.
