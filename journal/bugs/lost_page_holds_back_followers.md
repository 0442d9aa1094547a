# A page that no node has holds back every follower

- **Found by:** the history checker.
- **Showed:** A follower stayed at version 2 while the primary went on, until `give-up`.
- **Cause:** The page rotted before any follower had it, and the log had let go of its commits.
- **Fix:** None. Two were built, and pass the script. Giving the keys up unasked lost an acknowledged value that could have been mended. Sending a hole let `--sync-followers` acknowledge a value that the follower lacked, and dropped the last older copy. [pages-that-no-follower-has.md](../pages-that-no-follower-has.md#when-the-log-has-gone-too) has the runs.
- **Test:** `tests/faults/damage/lost_page_holds_back_followers.py`, which checks what docs/guarantees.md still promises within this limit.
