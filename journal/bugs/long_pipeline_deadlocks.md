# A long pipeline deadlocked

- **Found by:** a check of clients.
- **How it showed:** past 128 MiB both sides blocked, and the connection was reset.
- **Cause:** input behind unread replies was kept only up to the size of one request.
- **Fix:** for a client that takes no replies it is kept up to the budget. Past that the rest is read and dropped, so
  the client gets its replies and the reason.
- **Test:** `tests/faults/clients/long_pipeline_deadlocks.py`. `tests/server/test_limits.py` has the refusal.
