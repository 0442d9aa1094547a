# A late close marked a follower absent (N8)

- Found by: a check of followers and relays, by reading.
- Showed: a quiet follower that had restarted was `absent` until its next report.
- Cause: the close of its earlier run's link was taken for its own.
- Fix: a close counts only if no later link has that id.
- Test: `tests/fleet/convergence_test.cpp`.
