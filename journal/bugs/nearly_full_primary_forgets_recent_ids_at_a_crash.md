# A nearly full primary forgot recent IDs at a crash

- **Found by:** the developer of answers, as what was left of the same at a restart.
- **How it showed:** with 20 MB free, a resend after a kill got `UNKNOWN`, 400,000 commits later. Nothing applied twice.
- **Cause:** IDs left the disk to keep the whole margin of overwrites free, 16 MB and a tenth of the data, whether or not any commit needed it. They came back only at a clean stop.
- **Fix:** they leave only as far as commits need the room, and return once the disk has it. See [the options](../ids-on-a-tight-disk.md), and the proof for the IDs that do not fit.
- **Test:** `tests/faults/recovery/nearly_full_primary_forgets_recent_ids_at_a_crash.py` and `FullDiskIds.*`. The simulator no longer excuses `UNKNOWN` on a short disk.
