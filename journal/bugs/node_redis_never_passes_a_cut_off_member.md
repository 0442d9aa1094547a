# node-redis never passed a cut-off member

- **Found by:** the tester of clients.
- **How it showed:** no commit in 60 s after a takeover.
- **Cause:** it asks the next Sentinel only after an error, and got `s_down`.
- **Fix:** `SENTINEL MASTER` gets `LOADING` while the member knows no working primary.
- **Test:** `tests/faults/answers/node_redis_never_passes_a_cut_off_member.py`.
