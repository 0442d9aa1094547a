# A told follower that was put back confirmed for the replaced primary

- **Found by:** the tester of the core.
- **Showed:** Version 4 was acknowledged by the old primary, and abandoned.
- **Cause:** What it had heard of the promotion went back with the copy. It noticed the copy, but kept its id, so it still counted.
- **Fix:** Where its witness shows that commits have waited for followers, a copy also takes a new id, and so is a newcomer. Doing that in every fleet passed the tests too, but leaves a row to forget for each ship that returns from a backup at a new address, and gains nothing there. A copy from before --sync-followers was first given keeps its id.
- **Test:** `tests/faults/promotion/told_follower_put_back_confirms_again.py`.
