# A moved primary never hears a ship below a relay

- **Found by:** a check of the last changes to promotions.
- **Showed:** After `cp -a` of a stopped primary it stayed fenced, though all followers were linked. `restore` without --force gets it out. 0.2.0 did not notice the move.
- **Cause:** A copy waits for a call of every follower, and one that is tied to a relay never calls.
- **Fix:** A copy waits for no follower now, but for `restore`, which needs no `--force`.
- **Test:** `tests/faults/old-disks/moved_primary_never_hears_a_ship_below_a_relay.py`.
