# A user that was turned off read a later commit

- **Found by:** the tester of clients.
- **How it showed:** `CHANGES BLOCK` gave one more record.
- **Cause:** only a timer looked at the login of a waiting connection.
- **Fix:** the end of every wait looks at it.
- **Test:** `tests/faults/answers/user_turned_off_reads_a_later_commit.py`.
