# Clients that left a pipeline kept their connections

- **Found by:** a check of limits.
- **How it showed:** a new client was refused long after all had closed.
- **Cause:** with 4 KiB read ahead, the server never read as far as the end.
- **Fix:** it asks epoll for the peer's end too.
- **Test:** `tests/faults/limits/clients_that_left_a_pipeline_keep_their_connections.py`.
