# pipelined_getdels_are_refused

- **Finder:** the developer of answers
- **How it shows:** One client pipelines 400 GETDELs of 2 MB each. None may be refused. CONTROL=1 sends them one at a time.
- **Fix:** None yet.
- **Test:** `tests/faults/answers/pipelined_getdels_are_refused.py`, which is expected to fail.
