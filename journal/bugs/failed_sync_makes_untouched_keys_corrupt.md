# A failed sync made untouched keys corrupt

- **Found by:** the tester of the store.
- **Showed:** 24 to 50 of 800 documents answered `CORRUPT` until a restart.
- **Cause:** The cleaner led readers to copies that were written but not synced.
- **Fix:** Each step syncs its copies first, which costs a sync for each step. A pin's copy of a mended page is synced too, and a mended value gets its checkpoint before any commit can build on it.
- **Test:** `tests/faults/recovery/failed_sync_makes_untouched_keys_corrupt.py`.
