# The archive went back to a replaced primary

- **Found by:** the tester of the fixes to tools.
- **Showed:** `restore` had none of the promoted primary's 100 bookings.
- **Cause:** The fix for a primary that was put back took any higher version with a commit for one. A replaced primary gets there by restarting.
- **Fix:** The node must be the primary, with a restore id past the archive's last jump. That alone failed, since an id has up to 17 s of randomness. So it must also be new for that history or, if the archiver saw none, a minute past the jump.
- **Test:** `tests/faults/tools/archive_goes_back_to_a_replaced_primary.py`.
