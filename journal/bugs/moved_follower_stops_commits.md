# A moved follower stopped commits

- **Found by:** a check of the changes to promotions.
- **Showed:** With the other follower at sea, nothing was acknowledged.
- **Cause:** A regression of [a new id for each copy](told_follower_put_back_confirms_again.md).
- **Fix:** That was undone.
- **Test:** `tests/faults/pair/moved_standby_stops_commits.py`.
