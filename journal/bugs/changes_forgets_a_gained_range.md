# `CHANGES` forgot a range that was gained long before

- **Found by:** the tester of clients.
- **Showed:** After 600 later widenings it gave no `OUTSIDE`, and none of the range's 1,000 keys.
- **Cause:** The list of gained ranges dropped its oldest entries beyond 512.
- **Fix:** They merge into one of all keys, so an older `since` gets `OUTSIDE` everywhere.
- **Test:** `tests/faults/history/changes_forgets_a_gained_range.py`.
