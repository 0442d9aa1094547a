# One commit of many operations took gigabytes

- **Found by:** a check of limits.
- **How it showed:** 40 million deletes took 2.2 GB, and held up reads for seconds.
- **Cause:** every operation was listed, on the client's thread, before a sample was taken.
- **Fix:** only the sample is listed, and for a large commit on a loader's thread.
- **Test:** `tests/faults/limits/one_commit_of_many_operations_takes_gigabytes.py`.
