# GET failed for good after a switchover

- **Found by:** the tester of clients.
- **How it showed:** eight of eight redis-py clients got `ERR` from a standby for ever.
- **Cause:** they reconnected to the old primary, and redis-py keeps a connection after `ERR`.
- **Fix:** a standby refuses with `READONLY`, on which redis-py asks for the primary again.
- **Test:** `tests/faults/answers/switchover_leaves_gets_failing_for_good.py`.
