# Under a primary of 0.1.0, promote trusted an old follower

- **Found by:** a check of the last changes to promotions.
- **Showed:** It exited 0, and the old primary acknowledged an abandoned commit.
- **Cause:** An older release was a gap only where the list said that commits wait. 0.1.0 sends no list.
- **Fix:** It is a gap where there is no list too. That also refuses in such a fleet without --sync-followers, until its followers are upgraded.
- **Test:** `tests/faults/pair/takeover_in_mid_upgrade.py`.
