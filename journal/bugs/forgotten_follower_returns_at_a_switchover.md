# A forgotten follower returns at a switchover

- **Found by:** the tester of the operator's tools, in session 4.
- **Showed:** `forget follower`, then `switchover` at once: the row and its alerts were back, 9 times of 9.
- **Cause:** The list of followers reaches the standbys beside the log, every few seconds, and neither command waits for it.
- **Fix:** None; it is the known issue `forgotten-returns`, and nothing was built. The change would have to go into the log, as revocations do.
- **Test:** `tests/faults/members/forgotten_follower_returns_at_a_switchover.py`, expected to fail.
