# diff died on a node's idle limit

- Found by: a reading of the code (N14).
- Showed: a lost connection, when its reader paused.
- Cause: one connection had to last.
- Fix: it connects again, and checks the database's id.
- Test: `test_diff_outlasts_the_idle_limit` in `tests/e2e/test_data.py`.
