# A stalled primary blames its standby

- **Found by:** CI, once. With six runs on one core it showed in 11 of 18.
- **Showed:** Soon after a takeover, a commit got `TIMEOUT ... for want of m1 (it cannot be reached)`.
- **Wrong guess:** That the takeover had reported success too early. The commit was a later one, after m1 had come back and been confirmed.
- **Cause:** Dropping one follower's row walked all rows, so recalling or forgetting 16,384 followers held up the loop for seconds. The primary then took its own stall for the other's silence.
- **Fix:** A row is dropped by its key. Time in which the primary's loop stood still does not count toward refusing commits, or toward marking a seat away.
- **Tests:** `pair/stalled_primary_blames_its_standby.py` and `pair/takeover_overlooks_a_follower_that_a_full_list_dropped.py` in `tests/faults`.
