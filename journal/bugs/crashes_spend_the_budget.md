# Crashes spent the budget

- **Found by** a review of short contacts.
- **How it showed:** With 50 GB a month, three kills showed 306 MB for 8.5.
- **Cause:** The saved count was always a 500th of the budget ahead.
- **Fix:** It is ahead by 256 KiB and the last second's bytes, and comes back down after a burst.
- **Test:** `tests/faults/links/crashes_spend_the_budget.py` and `ThinLink.PowerLossesAddLittleToTheMonthsCount`.
