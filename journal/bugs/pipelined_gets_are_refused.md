# Pipelined GETs were refused

- **Found by:** the tester of clients.
- **How it showed:** 270 of 400 GETs of 2 MB, each behind a SET, got `NOSPACE`.
- **Cause:** the writer made all their replies before any was sent.
- **Fix:** a read goes along with commits only if its values are known to be small. Others wait for the sync, so such a pipeline on cold or large values is slower. `GETDEL` and its like are not covered.
- **Test:** `tests/faults/answers/pipelined_gets_are_refused.py`.
