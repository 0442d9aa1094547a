# The node's password failed with a user's name

- **Found by:** the tester of the guards.
- **How it showed:** HTTP answered 401.
- **Cause:** the name alone chose the account.
- **Fix:** a password that is the node's and not that user's is checked as the node's.
- **Test:** `tests/faults/answers/nodes_password_fails_with_a_users_name.py`.
