# Peers' unfinished messages did not show in status

- **Found by:** reading the code.
- **How it showed:** a node could hold 64 MiB for each token name, and no figure said so.
- **Cause:** they were counted only for their cap.
- **Fix:** status and the metrics have `fleet_buffered_bytes`.
- **Test:** `tests/faults/limits/peers_unfinished_messages_do_not_show_in_status.py`.
