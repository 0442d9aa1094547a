# A restore over the old directory drops the backup's IDs

- **Found by:** a check of the shared IDs.
- **Showed:** After 600,000 later IDs, nearly all of 1,000 resends ran again.
- **Cause:** The abandoned IDs were newer, and crowded them out.
- **Fix:** The restore first drops those past the backup's version.
- **Test:** `tests/faults/damage/resend_after_a_restore_applies_twice.py`. IDs are no longer shared, so its own script is gone.
