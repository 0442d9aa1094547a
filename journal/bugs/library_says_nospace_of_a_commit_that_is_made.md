# The library said kNoSpace of a commit that it made

- **Found by:** the tester of known bugs.
- **How it showed:** repeats threw kNoSpace while the witness had no room.
- **Cause:** the failed sync came before the look-up of the ID.
- **Fix:** the library refuses through `Store::refuse` too.
- **Test:** `tests/faults/answers/library_says_nospace_of_a_commit_that_is_made.py`.
