# Deleted records stayed in the headers

- **Found by:** reading the documents' limits.
- **How it showed:** with all data deleted, the headers held 57 card numbers.
- **Cause:** dictionaries were made of any text of the sampled pages.
- **Fix:** they hold [only what eight different leaves share](../text-in-dictionaries.md).
- **Test:** `tests/faults/limits/deleted_records_stay_in_the_headers.py`, and `Dictionary.HoldsNothingOfOneRecordHoweverOftenThatIsWritten`.
