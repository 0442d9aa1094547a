# Zeroed last log block reuses versions

- **Found by:** a check of old disks.
- **Showed:** After a power loss and a zeroed last block of the log, acknowledged versions went to other commits.
- **Cause:** Zeros read as a clean end, and the witness trailed.
- **Fix:** The witness is [durable](../a-durable-witness.md), so the primary mends itself or stays fenced.
- **Test:** `tests/faults/old-disks/zeroed_last_log_block_reuses_versions.py`.
