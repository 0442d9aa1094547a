# `diff --until 0s` on a follower undid nothing

- **Found by:** the tester of the operator's tools.
- **Showed:** It wrote an empty file, and exited 0.
- **Cause:** It read the node's version before it waited for earlier commits.
- **Fix:** It waits first.
- **Test:** `tests/faults/tools/diff_until_now_on_a_follower_undoes_nothing.py`.
