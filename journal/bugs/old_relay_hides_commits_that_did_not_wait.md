# An old relay's last report hides commits that waited for no follower

- Found by: the fixing of its neighbours.
- Showed: by reading: the stale report of promote_trusts_an_old_relays_last_report does not need `--sync-followers`.
- Cause: 0.2.0 names every caller of the last 10 s.
- Fix: such a relay's callers are hearsay, unless the primary was stopped cleanly and commits waited for nobody. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/takeover_trusts_an_old_relays_last_report.py`.
