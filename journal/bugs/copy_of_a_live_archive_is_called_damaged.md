# The manual's copy of a running archive failed its `verify`

- **Found by:** the tester of the operator's tools.
- **Showed:** Points expired while rsync ran, and `verify` of the copy missed them.
- **Cause:** The newest file that rsync had listed said that those points were kept. The later files, which let them go, came after its listing.
- **Fix:** The procedure has a second pass, which is short. Claiming less in each file would have kept `verify` from noticing points that were really lost, and would still fail a slow enough copy.
- **Test:** `tests/faults/tools/copy_of_a_live_archive_is_called_damaged.py`.
