# A copy from before the upgrade went unnoticed

- **Found by:** the tester of upgrades and monitoring.
- **Showed:** A depot went from version 1285004 to 2, and the primary served without a commit.
- **Cause:** A witness of 0.2.0 has no canary, and the copy took the later one away.
- **Fix:** The upgrade raises the count beside the directories. An older release's restore after that count is still no copy.
- **Test:** `tests/faults/history/copy_from_before_the_upgrade_goes_unnoticed.py`.
