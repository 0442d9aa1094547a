# A linked follower went back unreported

- **Found by:** the tester of recorded histories.
- **Showed:** What it had shown since its last report was rolled back, and it kept its restore id.
- **Cause:** The primary's note trails by a report.
- **Fix:** As for [the ship that was fed by file](ship_fed_by_file_is_rolled_back_unreported.md).
- **Test:** `tests/faults/history/linked_follower_is_rolled_back_unreported.py`.
