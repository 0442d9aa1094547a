# A switchover ended an export

- **Found by:** a check of clients.
- **How it showed:** all 18 exports on the primary stopped with `LOADING`, which lasted 20 ms.
- **Cause:** long commands reconnected, but did not wait.
- **Fix:** once a node has served them, they ask again for up to 10 s.
- **Test:** `tests/faults/bulk/switchover_ends_an_export.py`.
