# `delta apply` gave up on a follower at work

- **Found by:** the tester of known bugs.
- **Showed:** It exited 1 after `--timeout`, and the file was applied.
- **Cause:** `DELTA FINISH` is silent until the end.
- **Fix:** The command waits while the node answers on another connection and has written a page in the last minute.
- **Test:** `tests/faults/tools/delta_apply_gives_up_on_a_follower_at_work.py`.
