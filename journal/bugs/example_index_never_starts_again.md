# The example's index never started again

- **Found by:** the tester of clients.
- **How it showed:** `local_index.py` died with `OUTSIDE` at every start, after its slice had gained the range.
- **Cause:** it began again from 0 only after `ABANDONED`.
- **Fix:** it does so after `OUTSIDE` too.
- **Test:** `tests/faults/answers/example_index_never_starts_again.py`.
