# A backup to a pipe died when its reader paused

- Found by: a search for the export's mistake elsewhere.
- Showed: a lost connection after the node's stall limit.
- Cause: the pieces that it had asked for ahead lay unread.
- Fix: while the output blocks, it takes them in and pings the node.
- Test: `test_a_backup_outlasts_a_pause_of_its_reader` in `tests/e2e/test_data.py`.
