# All followers and their clones take turns

- **Found by:** a check of the last changes to promotions.
- **Showed:** Clones under other names confirmed a commit. promote took the originals' answers and lost it. 0.2.0 does too.
- **Cause:** The primary sees the same frames as when [all followers are renamed](all_followers_renamed_stop_commits.md), and then commits must go on.
- **Fix:** None can keep both. The build that refused here stalled a renamed fleet for good.
- **Closed in 0.4.0:** followers confirm nothing, and [a vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Test:** `tests/faults/pair/all_nodes_and_their_clones_take_turns.py`.
