# Pipelined transactions of many reads were refused

- **Found by:** an earlier tester, whose script and fix were lost. The developer for memory found it again.
- **How it showed:** with `--max-buffer-mb 32`, 13 of 40 pipelined transactions of a `SET` and 100 `GET`s of 60 kB got `NOSPACE`, after the disk had stalled for a second.
- **Cause:** a transaction waited for its connection's earlier commits only if one of its reads was large. Many small ones passed, and the writer made the replies of them all at once.
- **Wrong guesses:** that the disk's room counted the reads. It counts the edits that a transaction comes to, and 5 MB of keys that were only read passed on a disk of 60 MB.
  Three scripts with default buffers passed too. The `QUEUED` replies stop a connection at about 900 reads, which hold 58 MB at most, so by that sum it takes small buffers or about ten connections.
- **Fix:** the rule for one read now applies to the sum of a transaction's reads and fixed replies.
- **Cost:** pipelined transactions whose replies may pass 64 KiB share no syncs on one connection. Each key counts as at least as large as the largest commit under way, so that begins at about 50 reads. Not timed.
- **Test:** `tests/faults/answers/pipelined_transactions_of_many_reads_are_refused.py`.
