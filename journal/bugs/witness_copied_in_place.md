# A witness that is copied back in place goes unnoticed

- **Found by:** a check of the core.
- **Showed:** A follower served 102 and then 2 under one restore id.
- **Cause:** The copy skipped the empty seal and kept no times, so neither sign showed.
- **Fix:** The node keeps replacing the seal, so an old witness names one that has gone.
- **Test:** `tests/faults/old-disks/witness_copied_in_place.py`.
