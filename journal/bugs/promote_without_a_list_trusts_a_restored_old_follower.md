# Without a list, promote trusted a restored old follower

- **Found by:** a check of the last changes to promotions.
- **Showed:** It exited 0, and 200 confirmed commits were gone.
- **Cause:** As [above a primary of 0.1.0](old_follower_of_a_primary_without_lists_is_never_told.md).
- **Fix:** The same.
- **Test:** `tests/faults/pair/upgrade_hides_a_standbys_restore.py`.
