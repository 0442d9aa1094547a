# A ship that was fed by file went back unreported

- **Found by:** the tester of recorded histories.
- **Showed:** It served version 2 after 33 under one restore id, with a working link.
- **Cause:** The primary's note is a lower bound on what a follower showed, and was used as if it were exact. No delta file moves it.
- **Fix:** A follower keeps its id across a start only with [a proof](../rollbacks-and-reboots.md).
- **Test:** `tests/faults/history/ship_fed_by_file_is_rolled_back_unreported.py`, `rebooted_ship_with_no_link_reports_a_rollback.py` beside it, and the simulator, which no longer excuses a machine that is rolled back.
