# A returned follower falls behind again

- **Found by:** a tester of followers on slow disks.
- **Showed:** It got in step by a delta, and fell behind again about 10 s later.
- **Cause:** Not traced. The finder's guess is that the delta's waste makes the cleaner go before overdue checkpoints.
- **Fix:** None. The script has passed in most recent runs, but no cause was fixed, so it stays the known issue `transfers`.
- **Test:** `tests/faults/transfers/returned_follower_falls_behind_again.py`, an expected failure.
