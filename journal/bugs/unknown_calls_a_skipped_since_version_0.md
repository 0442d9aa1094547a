# UNKNOWN called a skipped SINCE version 0

- **Found by:** the tester of clients.
- **How it showed:** a commit whose `SINCE` was a skipped version got `UNKNOWN`, which is right, with the reason "since version 0 is before 1".
- **Cause:** the primary puts 0 in place of a `SINCE` that it does not find in its history, so that the store refuses it. The store printed that 0.
- **Fix:** for 0 the text names both possibilities, and no number. The code of the reply is the same.
- **Test:** `test_no_resend_applies_twice_across_a_promotion` in `tests/server/test_commit_ids.py`.
