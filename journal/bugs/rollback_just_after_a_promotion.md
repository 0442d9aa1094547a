# A rollback just after a promotion goes unreported

- **Found by:** the list of known issues.
- **Showed:** A follower served an older version, and kept its restore id for good.
- **Cause:** The promoted primary had no note of how far it had got.
- **Fix:** A follower that has served unvouched takes a new restore id on crossing a jump.
- **Test:** `tests/faults/old-disks/rollback_just_after_a_promotion.py`.
