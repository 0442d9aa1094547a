# The library claimed a loss after its witness was deleted

- **Found by:** a check of clients.
- **How it showed:** a program that reopened at once after `kIo` got `kCorrupt`.
- **Cause:** closing put the witness back before it had dropped its deleted seal, so it passed for a copy.
- **Fix:** closing reviews the files twice.
- **Test:** `tests/faults/library/library_reopened_after_a_deleted_witness_claims_loss.py`.
