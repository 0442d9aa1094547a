# promote trusts a restored follower of 0.2.0

- Found by: a check of promotions.
- Showed: `promote` exited 0 and abandoned 200 commits that only that follower had confirmed before its restore.
- Cause: 0.2.0 keeps no `given_up`, and its answer was taken at face value.
- Fix: with a synchronous list, `promote` refuses while a listed follower runs an older release. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/upgrade_hides_a_standbys_restore.py`.
