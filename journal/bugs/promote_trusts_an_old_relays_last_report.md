# promote takes an old relay's last report for a ship's answer

- Found by: a check of promotions.
- Showed: `promote` exited 0 and abandoned 200 acknowledged commits, which a ship had confirmed after it left a relay of 0.2.0.
- Cause: 0.2.0 names every caller of the last 10 s, and the survey took those for answers given during the command.
- Fix: such a relay's callers are hearsay, and with a synchronous list, `promote` refuses while a listed follower runs an older release. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/takeover_trusts_an_old_relays_last_report.py`.
