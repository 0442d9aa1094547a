# A ship below an old relay is never told of a promotion

- Found by: a check of promotions.
- Showed: `promote` exited 0, and the ship then confirmed a commit for the restarted old primary.
- Cause: the callers that a relay of 0.2.0 names passed for told, though it neither keeps a jump nor passes it down.
- Fix: such a relay's callers are hearsay, and with a synchronous list, `promote` refuses while a listed follower runs an older release. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/old_followers_are_never_told.py`.
