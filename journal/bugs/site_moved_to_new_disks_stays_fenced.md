# A site moved to new disks stayed fenced

- **Found by:** a check of the changes to promotions.
- **Showed:** The primary waited for a follower's old id for good.
- **Cause:** A regression of [a new id for each copy](told_follower_put_back_confirms_again.md).
- **Fix:** That was undone.
- **Test:** `tests/faults/promotion/site_moved_to_new_disks_stays_fenced.py`, `tests/faults/pair/site_moved_to_new_disks_stays_fenced.py`.
