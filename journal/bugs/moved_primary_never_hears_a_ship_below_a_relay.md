# A moved primary never hears a ship below a relay (open)

- **Found by:** the tester of the last changes to promotions.
- **Showed:** After `cp -a` of a stopped primary it stayed fenced, though all followers were linked. `restore` without --force gets it out. 0.2.0 did not notice the move.
- **Cause:** A copy waits for a call of every follower, and one that is tied to a relay never calls.
- **Fix:** None was tried, for lack of time. The primary would have to dial its followers while it waits, or take relays' word for their callers. The test is expected to fail.
- **Test:** `tests/faults/old-disks/moved_primary_never_hears_a_ship_below_a_relay.py`.
