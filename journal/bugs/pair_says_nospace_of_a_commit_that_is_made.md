# A pair said NOSPACE of a commit that it made

- **Found by:** the tester of known bugs.
- **How it showed:** a resent payment got `NOSPACE`, and showed once there was room.
- **Cause:** a closed applier refused without looking at the ID.
- **Fix:** `Store::refuse` is the one rule: the first answer if that is sure, else `TIMEOUT` if an earlier send may be under way. A working group confirms a `NOSPACE` for an ID with a majority, which costs a round trip.
- **Test:** `tests/faults/answers/pair_says_nospace_of_a_commit_that_is_made.py`.
