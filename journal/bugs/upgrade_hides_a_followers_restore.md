# An upgrade hides a follower's restore from promote

- Found by: the fixing of its neighbours.
- Showed: after doing what the new refusal says, and upgrading the restored follower, `promote` exited 0 and abandoned 200 acknowledged commits.
- Cause: the converted witness had no `given_up`, and so claimed that the follower had never had more.
- Fix: a follower whose witness has an older format and a restore id other than 0 is in doubt until it has been current with a primary. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/upgrade_hides_a_standbys_restore.py`.
