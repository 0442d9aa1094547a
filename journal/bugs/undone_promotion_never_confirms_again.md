# A standby whose promotion was called off never confirmed again

- Found by: a check of the changes to promotions.
- Showed: commits hung, and the next `promote` exited with 6. 0.2.0 passed.
- Cause: `restore` took the jump that nobody had served for data that was given up.
- Fix: it leaves out what the last restore or promotion made. A follower that does not confirm for such a reason logs the way out.
- Test: `tests/faults/pair/undone_takeover_forgets_what_was_confirmed.py`.
