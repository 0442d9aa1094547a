# The tally passed a witness that was put back

- **Found by:** the tester of the fixes to the witness.
- **Showed:** A busy primary's witness was deleted and put back. Its restart was fenced, and the library refused.
- **Cause:** Later writes went to the deleted file, and still raised our [tally in a name](../a-tally-in-a-name.md).
- **Fix:** The name stays as it is once writes have stopped.
- **Cost:** None.
- **Test:** `tests/faults/history/tally_passes_a_witness_that_was_put_back.py`.
