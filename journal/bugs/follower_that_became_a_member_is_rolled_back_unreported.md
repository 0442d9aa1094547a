# A follower that had become a member was rolled back unreported

- **Found by:** a tester of the fixes.
- **Showed:** Rolled back to its time as a follower, with no reboot, it served an older version under the same restore id.
- **Cause:** Its note in `/dev/shm` outlived its role, and still vouched for the image.
- **Fix:** Whatever moves a witness on without noting that spoils the old note first.
- **Test:** `tests/faults/history/follower_that_became_a_member_is_rolled_back_unreported.py`.
