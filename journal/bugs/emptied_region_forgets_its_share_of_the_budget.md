# An emptied region forgot its share of the budget

- **Found by** the tester of "clients".
- **How it showed:** Under `followers`, 23.4 MB were spent of 20.
- **Cause:** The supervisor took a follower's lower count in place of its own.
- **Fix:** The difference counts as a removed follower's.
- **Test:** `tests/faults/links/emptied_region_forgets_its_share_of_the_budget.py`.
