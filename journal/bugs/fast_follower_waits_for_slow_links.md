# A fast follower waited for slow links

- Found by: a second check of followers and relays.
- Showed: 8 MB in 25 s, against 128 MB in 2 s.
- Cause: the new limit on chunks in memory stopped every body once a few large values had filled it. No release had it.
- Fix: bodies that can be shared have a limit four times as high.
- Test: `tests/faults/fleet/fast_follower_waits_for_slow_links.py`.
