# A pinned read never passed some mended large values

- **Found by:** a check of clients.
- **How it showed:** about 1 in 30 mended values still gave `CORRUPT` under `AT`.
- **Cause:** the value was looked for by a hash that is not filled in while its top page is only in memory.
- **Fix:** the hash is computed.
- **Test:** `tests/faults/clients/pinned_read_never_passes_a_mended_large_value.py`.
