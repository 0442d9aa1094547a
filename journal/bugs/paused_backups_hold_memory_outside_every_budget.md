# Paused backups held memory outside every budget

- **Found by:** a check of limits.
- **How it showed:** 150 held 1.5 GB.
- **Cause:** each encodes 8 chunks ahead, with no claim.
- **Fix:** each download claims 10 MiB or is refused, and stops encoding at 8 MiB ahead.
- **Test:** `tests/faults/limits/paused_backups_hold_memory_outside_every_budget.py`.
