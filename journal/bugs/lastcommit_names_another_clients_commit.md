# LASTCOMMIT named another client's commit

- **Found by:** the tester of clients.
- **How it showed:** behind a resend or a `CONFLICT` and a pipelined `GET`, it gave the newest version. So it did after a `SETNX` or an `EXEC` that changed nothing.
- **Cause:** everything that went through the writer set it, and what makes no commit has the version that it read.
- **Fix:** reads leave it alone, and a write that made no commit makes it nil.
- **Test:** `tests/faults/answers/lastcommit_names_another_clients_commit.py`, and `test_lastcommit_is_nil_after_a_write_that_made_no_commit`.
