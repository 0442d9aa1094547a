# APPEND tells a user who may only write the length

- **Found by:** review.
- **Showed:** `STRLEN` was refused to such a user, and `APPEND key ""` answered the same question.
- **Cause:** `APPEND` was checked as a put.
- **Fix:** It needs the right to read, as `INCR` does. That is stricter than Valkey 9.1, whose `ACL DRYRUN` allows a `%W~` user `APPEND`, `STRLEN`, `EXISTS` and `TYPE`. `DEL`, `UNLINK`, `SETNX`, `MSETNX` and `SET NX|XX` tell whether a key was there, in both; no other write tells anything.
- **Test:** `test_no_request_reaches_beyond_a_users_keys`.
