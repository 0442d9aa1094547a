# A spent budget showed as a long pace

- **Found by** a review of short contacts.
- **How it showed:** The primary's page said "catching up", a pace of a day and a worst lag of 0 ms, and the alert would have waited a day.
- **Cause:** A follower reported the pace that only keeps it quiet, and nothing else of its budget.
- **Fix:** It reports that its budget is spent, and the pace that it was given. The page, `tidemark status` and the alert say `budget_spent`.
- **Test:** `ThinLink.ASpentBudgetShowsAtThePrimaryAndExcusesNoLag`, and `test_the_primary_shows_a_spent_budget`.
