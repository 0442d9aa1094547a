# `promote` overlooks a follower that joined unseen

- Found by: a check of promotions and restores.
- Showed: exit 0 without `--sync-followers`, and 100 commits on a running relay were abandoned.
- Cause: nobody had to have seen the primary go.
- Fix: partly. A standby that was stopped is now refused (`STANDBY=stopped`). One that was cut off, with every other listed follower, cannot tell that from the primary's death: see ../who-must-answer.md.
- Closed in 0.4.0: followers confirm nothing, and [a vote belongs to a process](../a-vote-belongs-to-a-process.md).
- Test: `tests/faults/pair/takeover_overlooks_a_follower.py`, `tests/faults/pair/stale_standby_takes_over.py`.
