# A restarted follower of a named relay left its ship

- Found by: work on the fleet, by reading.
- Showed: a follower whose `--primary` spelled its relay otherwise than the list did was fed from the shore, after a start while that relay was down.
- Cause: it knew that the address led to a relay only once that had answered in this run.
- Fix: `DIR/fleet` keeps where its addresses have led, until they are changed.
- Test: `tests/faults/fleet/restarted_follower_of_a_named_relay_leaves_its_ship.py`.
