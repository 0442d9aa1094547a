# A copy from just before a crash, written back in place, goes unnoticed

- **Found by:** work on the seal, and shown by script for a primary.
- **Showed:** It served version 2 after version 3 was acknowledged.
- **Cause:** The copy names the last seal, which an overwrite leaves alone.
- **Fix:** Each write of the witness also names its sequence number in an extended attribute, which an overwrite does not take back. It is synced, so that it outlasts a power loss too: see [a-durable-witness.md](../a-durable-witness.md#the-last-half-second).
- **Test:** `copied_in_place_after_a_kill.py` in `tests/faults/old-disks`, and `copied_in_place_after_a_power_loss.py`.
