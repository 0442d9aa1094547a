# diff failed if its connection closed while it checked the backup

- **Found by:** a check of the clients.
- **Showed:** Exit 1 after a switchover or the idle limit.
- **Cause:** A regression. Its question about lag went around the client that reconnects.
- **Fix:** It goes through it.
- **Test:** `tests/faults/bulk/diff_fails_if_its_connection_closed_during_the_check.py`.
