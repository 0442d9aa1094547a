# A moved heir listed itself

- **Found by:** a check of the changes to promotions.
- **Showed:** The next handover was refused for lack of word from its old id.
- **Cause:** A regression of [a new id for each copy](told_follower_put_back_confirms_again.md).
- **Fix:** That was undone.
- **Test:** `tests/faults/promotion/moved_heir_lists_itself.py`, `tests/faults/pair/moved_standby_stops_commits.py`.
