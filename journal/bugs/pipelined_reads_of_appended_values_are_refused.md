# Pipelined reads of appended values were refused

- **Found by:** the tester of [the fix for transactions](pipelined_transactions_of_many_reads_are_refused.md). It is older than that fix.
- **How it showed:** 1,500 pairs of an `APPEND` of 1 kB and a `GET` met a stall of a second, and 26 requests got `NOSPACE` with default buffers.
- **Cause:** a value was taken to be as large as it is stored, or as the largest commit under way. But the commit of a write that also reads names only its keys, and appends add up. By the code, `GETSET`, `SETNX` and their like hid their values too.
- **Fix:** the values of all such writes that are under way on the connection are added to the estimate.
- **Cost:** a pipeline that mixes such writes with reads waits for a sync after each 64 KiB of those values. Not timed.
- **Left:** another connection's commits can still enlarge a value between the estimate and the read.
- **Test:** `tests/faults/answers/pipelined_reads_of_appended_values_are_refused.py`, by the tester.
