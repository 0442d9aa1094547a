# Text that many deleted records shared stays in the headers

- **Found by:** reading the documents' limits.
- **How it showed:** with all data deleted, the headers hold the names of three customers whom thousands of records named.
- **Cause:** such text is what a dictionary is for, and none is ever removed.
- **Fix:** [`tidemark compact`](../text-in-dictionaries.md#the-rewrite) rewrites a stopped node with new dictionaries.
- **Test:** `tests/faults/limits/deleted_text_that_records_shared_stays_in_the_headers.py`.
