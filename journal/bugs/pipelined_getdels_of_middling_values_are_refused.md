# Pipelined GETDELs of middling values were refused

- **Found by:** the tester of the fix for large values.
- **How it showed:** with `--max-buffer-mb 64`, 1,758 of 3,000 pipelined `GETDEL`s of 60 kB got `NOSPACE`.
- **Cause:** values under 64 KiB passed for small, and a thousand of them could be under way, whatever the buffers.
- **Fix:** above 8 KiB, only as many are under way as fit an eighth of the buffers. Pipelined `GET`s follow the same rule.
- **Test:** `tests/faults/answers/pipelined_getdels_of_middling_values_are_refused.py`.
