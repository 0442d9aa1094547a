# One user's transaction stopped all commits

- **Found by:** the tester of known bugs.
- **How it showed:** KEYS with a contrived pattern held commits for over 30 s.
- **Cause:** keys were counted, and not the steps of matching.
- **Fix:** the steps are counted and limited, as are the keys that a transaction names. A connection has one scanning transaction in the writer at a time.
- **Test:** `tests/faults/answers/one_users_transaction_stops_all_commits.py`.
