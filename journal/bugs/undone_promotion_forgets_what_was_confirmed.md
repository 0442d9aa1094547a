# An undone promotion forgot what the standby had confirmed

- **Found by:** a check of the core.
- **Showed:** A standby was promoted, restored from a backup, and followed again. The primary was lost, `promote` exited 0, and 50 confirmed commits were gone.
- **Cause:** A regression. A restore ignored what the last restore or promotion had made, since nobody had served it, and with that all that came before it.
- **Fix:** Every restore and promotion leaves in the witness what the node had before, and any doubt about that. The next one hands both on.
- **Test:** `tests/faults/pair/undone_takeover_forgets_what_was_confirmed.py`.
