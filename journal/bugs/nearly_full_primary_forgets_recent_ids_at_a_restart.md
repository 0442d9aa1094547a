# A nearly full primary forgot recent IDs at a restart

- **Found by:** the simulator, and then the tester of known bugs.
- **How it showed:** with 20 MB free, a clean restart forgot 270,000 of 400,000 IDs. With room, one bad sector lost all of them.
- **Cause:** IDs leave a tight disk to keep a margin for overwrites. A saved record held up to 330,000.
- **Fix:** A clean stop writes again the IDs that had left the disk, if they fit beside its reserve. Saved records have 128 KiB, not up to 5 MiB, so a bad sector costs about 8,000 IDs. After a crash they are still forgotten: see [the design](../ids-on-a-tight-disk.md).
- **Test:** `tests/faults/recovery/nearly_full_primary_forgets_recent_ids_at_a_restart.py`, also with `DAMAGE=1`.
