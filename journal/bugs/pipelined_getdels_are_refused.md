# pipelined_getdels_are_refused

- **Finder:** the developer of answers
- **How it shows:** One client pipelines 400 GETDELs of 2 MB each. None may be refused. CONTROL=1 sends them one at a time.
- **Cause:** The writer made the replies of the whole pipeline before any was sent, and they filled the buffers.
- **Fix:** A write that gives a value, or a transaction that reads one, waits for its connection's earlier commits unless the values are small and cached, as `GET` already did. Such a pipeline then shares no syncs.
- **Test:** `tests/faults/answers/pipelined_getdels_are_refused.py`, and `test_a_pipeline_of_writes_that_give_large_values_is_refused_nothing`.
