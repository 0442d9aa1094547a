# Old copy after power loss

- **Found by:** a check of old disks.
- **Showed:** After a power loss and a copy of the data from the half second before it, a primary read 5 and then 2 under one
  restore id, and gave version 3 out again.
- **Cause:** The witness was synced only twice a second.
- **Fix:** The witness is synced before a version is shown or acknowledged. See [a durable witness](../a-durable-witness.md).
- **Test:** `tests/faults/old-disks/old_copy_after_power_loss.py`.
