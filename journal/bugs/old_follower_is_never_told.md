# A follower of 0.2.0 is never told of a promotion

- Found by: a check of promotions.
- Showed: `promote` exited 0, and that follower went on confirming commits for the cut-off primary, with no restart.
- Cause: any answer to the announcement passed for having been told.
- Fix: with a synchronous list, `promote` refuses while a listed follower runs an older release. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/old_followers_are_never_told.py`.
