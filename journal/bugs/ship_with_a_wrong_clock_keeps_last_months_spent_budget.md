# A ship with a wrong clock kept last month's spent budget

- **Found by** the tester of "known bugs, tried".
- **How it showed:** A ship was off for 35 days and its clock was reset. It took no data in the new month.
- **Cause:** The primary's date was taken only if it agreed with the saved date or the ship's clock.
- **Fix:** The date goes forward to the earlier of the two clocks, and a ship's clock that is over a day before the saved date has no say. A clock that stood still while the ship was off looks like a jump of the primary's, and still delays the month. `thin_link_test.cpp` has clocks that are ahead and behind.
- **Test:** `tests/faults/links/ship_with_a_wrong_clock_keeps_last_months_spent_budget.py`.
