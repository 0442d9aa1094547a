# A dead mount nearby hung a node on copies

- **Found by:** the tester of the late fixes.
- **Showed:** `restore` of a moved primary never ended, beside a dead mount that it did not use.
- **Cause:** A fix for `originals_come_back_where_no_count_was_left` looked for the originals in every sibling of each folder above.
- **Fix:** That search is gone.
- **Test:** `tests/faults/history/dead_mount_nearby_hangs_a_node_on_copies.py`.
