# Password guesses were not slowed

- **Found by:** reading the documents' limits.
- **How it showed:** 2,000 guesses on new connections were all answered as fast as they were sent.
- **Cause:** the only limit was for one connection.
- **Fix:** [a line for each address](../password-guesses.md).
- **Test:** `tests/server/test_guesses.py`. It replaces a test that wanted some guesses to be refused, which would have refused honest clients too.
