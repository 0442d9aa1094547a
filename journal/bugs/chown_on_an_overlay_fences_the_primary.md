# A chown on an overlay fences the primary

- **Found by:** a review of 0.3.0.
- **Showed:** `FENCED` after `chown -R`.
- **Cause:** The copy-up gave the canary a new time of birth.
- **Fix:** Its file handle counts too: ../a-durable-witness.md.
- **Test:** `tests/faults/old-disks/chown_on_an_overlay_fences_the_primary.py`.
