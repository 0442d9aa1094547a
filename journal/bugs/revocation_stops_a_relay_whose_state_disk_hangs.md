# A revocation stopped a relay whose state disk hung

- **Found by:** reading the code.
- **How it showed:** the relay below never heard of it, and fed the token.
- **Cause:** the list was saved on the fleet's loop, before it was passed on.
- **Fix:** a worker saves it. `token revoke` still answers only once it is durable.
- **Test:** `tests/faults/hung-disks/revocation_stops_a_relay_whose_state_disk_hangs.py`.
