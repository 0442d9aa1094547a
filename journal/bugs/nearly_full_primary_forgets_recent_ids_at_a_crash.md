# A nearly full primary forgets recent IDs at a crash

- **Found by:** the developer of answers, as what is left of the same at a restart.
- **How it showed:** with 20 MB free, a resend after a kill gets `UNKNOWN`, 400,000 commits later. Nothing applies twice.
- **Cause:** IDs leave the disk before they take the margin that overwrites need.
- **Fix:** None yet. See [the options](../ids-on-a-tight-disk.md).
- **Test:** `tests/faults/recovery/nearly_full_primary_forgets_recent_ids_at_a_crash.py`, which is expected to fail.
