# A resent transaction counted no deletes

- **Found by:** the reader who listed the promises, as contradiction Z13. The journal called it fixed until another reader ran it.
- **Showed:** `MULTI`, `DEL a`, `COMMIT ID …`, `EXEC` counted 1, and its repeat 0.
- **Cause:** An ID keeps a version and a checksum, and no counts.
- **Fix:** Such a transaction is refused, like one that reads. Counts for each ID would have no bound, and an error in the repeat's reply would come only after a fault.
- **Cost:** Programs must send `COMMIT DEL key` there.
- **Test:** `tests/faults/answers/resent_transaction_counts_no_deletes.py`.
