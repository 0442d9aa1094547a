# A page that no node has holds back every follower

- **Found by:** the history checker (K23).
- **Showed:** A follower stayed at version 2 while the primary went on, until `give-up`.
- **Cause:** The page rotted before any follower had it, and the log had let go of its commits.
- **Fix:** None. [pages-that-no-follower-has.md](../pages-that-no-follower-has.md#when-the-log-has-gone-too) has the two options, and what each would lose.
- **Test:** `tests/faults/damage/lost_page_holds_back_followers.py`, which is expected to fail.
