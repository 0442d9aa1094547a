# A stall cost a slow link its chunk (N9)

- Found by: a check of followers and relays, by reading.
- Showed: a link of 9.6 kbit/s that stalls every 20 s never finished a chunk.
- Cause: after 1.5 s of silence the follower took a new link, which begins at a whole chunk.
- Fix: it also waits as long as it has spent on that chunk, up to the 20 s after which a link is dropped.
- Test: `tests/fleet/convergence_test.cpp`.
