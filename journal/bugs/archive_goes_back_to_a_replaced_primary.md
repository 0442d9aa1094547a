# The archive went back to a replaced primary

- **Found by:** the tester of the fixes to tools.
- **Showed:** `restore` had none of the promoted primary's 100 bookings.
- **Cause:** The fix for a primary that was put back took any higher version with a commit for one. A replaced primary gets there by restarting.
- **Fix:** The node must be the primary, with a restore id past the archive's last jump.
- **Test:** `tests/faults/tools/archive_goes_back_to_a_replaced_primary.py`.
