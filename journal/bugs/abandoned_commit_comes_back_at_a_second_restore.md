# An abandoned commit came back at a second restore

- **Found by:** the tester of recorded histories.
- **Showed:** `WAITVERSION` said `ABANDONED`, and then succeeded.
- **Cause:** The promise spoke for every later history, which an operator chooses.
- **Fix:** None is [possible](../proofs-of-limits.md#abandoned-is-not-for-ever). `restore` and `promote` say what they bring back.
- **Test:** `tests/faults/history/abandoned_commit_comes_back_at_a_second_restore.py` checks the exact promise, and what each restore says.
