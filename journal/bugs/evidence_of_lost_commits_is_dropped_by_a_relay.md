# A relay dropped a follower's proof of lost commits

- Found by: a check of promotions and restores.
- Showed: a rolled-back primary was never fenced, and gave 100 used versions out again.
- Cause: the proof travelled once, with an Ask, and the relay had no link just then.
- Fix: such a relay saves the proof and shows it on each link. A follower also shows its header each second while the heartbeat does not cover it.
- Test: `tests/faults/promotion/evidence_of_lost_commits_is_dropped_by_a_relay.py`.
