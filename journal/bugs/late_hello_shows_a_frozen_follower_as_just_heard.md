# A late hello showed a frozen follower as just heard

- Found by: work on the fleet, in looking for other reports that were dated by their arrival.
- Showed: `last_contact_ms` 31, for a follower that had been frozen for 3 s.
- Cause: a hello comes before any stamp, and counted as new.
- Fix: it is as old as its connection.
- Test: `tests/faults/fleet/late_hello_shows_a_frozen_follower_as_just_heard.py`.
