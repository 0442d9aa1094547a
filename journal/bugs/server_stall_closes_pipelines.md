# A wait for followers closed pipelines

- **Found by:** a check of clients.
- **How it showed:** after 30 s, large requests got NOSPACE, and a half-closed client lost its replies.
- **Cause:** the wait for memory that commits hold had a limit, and synced commits were still counted.
- **Fix:** that wait has none, and synced commits count no more. A half-closed client is kept for 20 stall timeouts.
- **Test:** `tests/faults/clients/server_stall_closes_pipelines.py`.
