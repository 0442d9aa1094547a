# Refilled to a trailing witness

- **Found by:** a check of old disks.
- **Showed:** A follower with an empty disk, refilled by a relay, read 3 and then 2 under one restore id.
- **Cause:** Its goal was a witness that trailed after a power loss.
- **Fix:** The witness is [durable](../a-durable-witness.md).
- **Test:** `tests/faults/old-disks/refilled_to_a_trailing_witness.py`.
