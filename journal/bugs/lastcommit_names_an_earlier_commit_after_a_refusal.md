# LASTCOMMIT named an earlier commit after a refusal

- **Found by:** the tester of clients.
- **Showed:** after `ERR`, `NOPERM` or `EXECABORT`, it gave the version of the connection's commit before.
- **Cause:** only the writer's replies set it, and these refusals never reach the writer.
- **Fix:** each write clears a flag as it is read, and sets it once it is submitted. That is in the order of the requests, whatever the order of the replies. A request that was too large to be read counts as a write, and so does an unknown command, which the tester of the store's fixes found missing.
- **Test:** `tests/faults/answers/lastcommit_names_an_earlier_commit_after_a_refusal.py`.
