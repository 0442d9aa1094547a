# A rolled-back primary gives versions out again

- **Found by:** the list of known issues.
- **Showed:** Two commits with one version.
- **Cause:** A snapshot looks like a power loss.
- **Fix:** It skips ahead when it hears from no follower: ../skipping-ahead.md.
- **Test:** `tests/faults/old-disks/primary_volume_rolled_back.py`.
