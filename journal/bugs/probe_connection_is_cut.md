# A kept probe connection was cut

- **Found by:** a check of clients.
- **How it showed:** 4 of 50 probes failed.
- **Cause:** a probe gives no password, so its connection was closed as never logged in.
- **Fix:** each probe starts that time again.
- **Test:** `tests/faults/limits/probe_connection_is_cut.py`.
