# Promote overlooked a follower that a full list had dropped

- **Found by:** reading the code.
- **How it showed:** once the rows that had filled the list counted as replaced, `promote` exited 0 without word of the dropped ship.
- **Cause:** a dropped row left no trace.
- **Fix:** [one row stands for all that were dropped](../a-full-list.md). A survey whose lists together do not fit refuses too.
- **Test:** `tests/faults/pair/takeover_overlooks_a_follower_that_a_full_list_dropped.py`.
