# A handover and back hid a follower's rollback

- **Found by:** a check of the changes to promotions.
- **Showed:** A ship went back under one restore id, and was never told.
- **Cause:** The notes from the node's first time as the primary went before [the list](promotion_hides_a_rollback.md).
- **Fix:** Promoting a node that has been a follower removes them. Taking the further of the two at every start was not chosen: the list also moves before a follower has its voucher, so a plain restart could report a rollback.
- **Test:** `tests/faults/old-disks/failback_hides_a_rollback.py`.
