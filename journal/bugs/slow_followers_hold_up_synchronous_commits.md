# Slow followers held up synchronous commits

- Found by: a second check of followers and relays.
- Showed: 13 to 17 s for each commit of 8 MB.
- Cause: the new limit on chunks in memory stopped every body once a few large values had filled it. No release had it.
- Fix: bodies that can be shared have a limit four times as high.
- Test: `tests/faults/fleet/slow_followers_hold_up_synchronous_commits.py`.
