# Small reads failed when the buffers were full

- **Found by:** a check of limits.
- **How it showed:** a value of 5,000 bytes got NOSPACE.
- **Cause:** the allowance was compared with the memory that making the reply takes.
- **Fix:** it is compared with the least size that the reply can have.
- **Test:** `tests/faults/limits/small_reads_fail_when_buffers_are_full.py`.
