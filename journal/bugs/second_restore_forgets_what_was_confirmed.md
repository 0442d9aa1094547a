# A second restore forgot what the follower had confirmed

- **Found by:** a check of the core.
- **Showed:** A restore in place and then one from an older backup. `promote` exited 0, and 50 confirmed commits were gone.
- **Cause:** As in [the undone promotion](undone_promotion_forgets_what_was_confirmed.md). The first restore noted nothing, as it gave nothing up.
- **Fix:** The same.
- **Test:** `tests/faults/pair/second_restore_forgets_what_was_confirmed.py`.
