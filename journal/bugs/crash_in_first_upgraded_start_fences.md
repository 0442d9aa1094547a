# A crash in the first start after an upgrade fences the primary

- **Found by:** a check of the core.
- **Showed:** It said that its witness was a copy, at 2 of 26 kill points.
- **Cause:** The seal was made before the witness had the new format, and a seal beside an old format is the sign of a copy.
- **Fix:** The witness is written first.
- **Test:** `tests/faults/old-disks/crash_in_first_upgraded_start_fences.py`.
