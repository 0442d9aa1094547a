# IFUNWRITTEN forgot the last commit's deletes

- **Found by:** the tester of recorded histories.
- **How it showed:** it passed for 12 of 1,000 keys just deleted.
- **Cause:** keys evicted each other from a hash table, and the check failed open.
- **Fix:** the latest deletes are kept exactly, and the rest in outline. See [the design](../conditions-fail-closed.md).
- **Test:** `tests/faults/answers/ifunwritten_forgets_the_last_commits_deletes.py`.
