# A standby's backup has no IDs

- **Found by:** a check of the shared IDs.
- **Showed:** After its restore, a resend without `SINCE` ran again.
- **Cause:** Only the member that took a commit knows that it lacked `SINCE`, and shares it.
- **Fix:** Every member keeps the last 100,000 IDs of either kind that it has applied in this run, and signs them for its backups.
- **Test:** `tests/faults/damage/resend_after_a_restore_applies_twice.py`. IDs are no longer shared, so its own script is gone.
