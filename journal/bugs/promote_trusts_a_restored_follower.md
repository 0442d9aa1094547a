# A restored follower passed for one that had never had more

- Found by: a check of the core.
- Showed: exit 0, and 200 confirmed commits were abandoned. 0.2.0 did the same.
- Cause: `restore` wrote a witness with the version of the backup alone.
- Fix: the witness keeps the point that was given up until the follower is as far again, and the follower reports it. A doubt in place of the point would have made it load after each restart, and refused promotions that lose nothing.
- Test: `tests/faults/pair/takeover_trusts_a_standby_that_is_catching_up.py`.
