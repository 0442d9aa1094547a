# Revocations spent the budget

- **Found by** the tester of "slices and ships".
- **How it showed:** 800 removed slices cost another ship 57 MB.
- **Cause:** The whole list went both ways at each growth and on each link.
- **Fix:** Each end greets with a summary. What may be missing goes in short frames, and later only what is new.
- **Test:** `tests/faults/links/list_of_revocations_spends_the_budget.py` and `LongRevocations.*`.
