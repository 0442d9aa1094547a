# A user with few rights learned whether a key exists, and saw the whole fleet

- **Found by:** the work on named users, which documented it.
- **Showed:** `DEL`, `SETNX` and their like told a user with `%W~` whether a key was there, and `SETNX` left no trace. Any user got every follower's name, token, slice and link.
- **Cause:** rights were checked on a commit's operations, and these replies say more than their operations do. Status had no check.
- **Fix:** those requests need the right to read the key. `COMMIT DEL` still serves a user without it. A made-up count for `DEL` would have kept such programs running, but with wrong answers. The fleet is shown to a user who may operate or read every key.
  Both break documented use, so the changelog has the steps. The third part of the report, a guesser behind a proxy, [has no fix](../password-guesses.md#why-a-guesser-behind-a-proxy-must-delay-the-others).
- **Test:** `tests/server/test_users.py`: `test_no_request_reaches_beyond_a_users_keys`, `test_only_a_user_of_all_keys_sees_the_fleet`.
