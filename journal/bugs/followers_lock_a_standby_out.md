# Followers locked a standby out

- **Found by:** a check of clients.
- **How it showed:** at the cap on links, a restarted standby was refused.
- **Cause:** the cap was applied before the handshake showed who called.
- **Fix:** it is applied after the handshake, and not to holders of the primary's key.
- **Test:** `tests/faults/limits/followers_lock_a_standby_out.py`.
