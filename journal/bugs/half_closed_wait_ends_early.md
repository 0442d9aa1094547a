# A half-closed client's wait ended early

- **Found by:** a check of clients.
- **How it showed:** WAITVERSION gave TIMEOUT after 1 s of 10.
- **Cause:** a peer that had ended its sending was taken to be gone.
- **Fix:** it is taken so only while others need its place. See [client budgets](../client-budgets.md).
- **Test:** `tests/faults/limits/half_closed_wait_ends_early.py`.
