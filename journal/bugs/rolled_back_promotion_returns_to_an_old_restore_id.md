# A follower that was promoted or emptied returned to an old restore id

- **Found by:** a tester of the fixes.
- **Showed:** Rolled back to before that, with no reboot, it had its earlier id again.
- **Cause:** [The same](follower_that_became_a_member_is_rolled_back_unreported.md). An emptied node also cannot find its old note, which is named by the node's id so that it follows a move.
- **Fix:** The same, and a link `tidemark-last-at-*` names the node that last had each witness file, whose note a successor spoils.
- **Test:** `tests/faults/history/rolled_back_promotion_returns_to_an_old_restore_id.py`, and `StartUp.AFollowerThatIsEmptiedAndThenRolledBackDoesNotReturnToItsRestoreId`.
