# A restored depot hid what it had confirmed

- Found by: a check of the operator's tools.
- Showed: exit 0, and 200 confirmed commits were abandoned.
- Cause: that of promote_trusts_a_restored_follower.md, which another check found at the same time.
- Fix: the same.
- Test: `tests/faults/pair/takeover_trusts_a_restored_standby.py`.
