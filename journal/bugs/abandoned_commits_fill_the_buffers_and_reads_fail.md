# Abandoned commits filled the buffers

- **Found by:** a check of limits.
- **How it showed:** status counted 511 MB with 39 MB resident, and a read got NOSPACE.
- **Cause:** the claim lasted until the acknowledgement, though the bytes are freed at the sync.
- **Fix:** a commit carries a receipt, whose end gives its bytes back to the budget.
- **Test:** `tests/faults/limits/abandoned_commits_fill_the_buffers_and_reads_fail.py`.
