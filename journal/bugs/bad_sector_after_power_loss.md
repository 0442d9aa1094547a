# Bad sector after power loss

- **Found by:** a check of old disks.
- **Showed:** After a power loss and noise in the log's last sector, a node read 5 and then 4 under one restore id.
- **Cause:** The witness trailed, so the damage passed for a torn write.
- **Fix:** The witness is [durable](../a-durable-witness.md), so the node knows which versions it lacks.
- **Test:** `tests/faults/old-disks/bad_sector_after_power_loss.py`.
