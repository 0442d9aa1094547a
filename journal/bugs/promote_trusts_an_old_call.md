# `promote` took an old call for word of a follower

- Found by: a check of promotions and restores.
- Showed: exit 0, and 200 commits that a running depot had confirmed were abandoned.
- Cause: a cut-off standby saved its callers, with no time, and a later survey took them as current.
- Fix: calls are never saved. The command listens at the node's fleet address, and relays pass on only what they hear during the survey. See ../who-must-answer.md.
- Test: `tests/faults/pair/stale_standby_takes_over.py`.
