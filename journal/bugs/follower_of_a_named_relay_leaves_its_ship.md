# A follower of a named relay left its ship

- Found by: a second check of followers and relays.
- Showed: it turned to a relay on shore.
- Cause: its addresses were compared with the list's as text. No release had it.
- Fix: an address at which a relay has answered counts too. One that starts while its relay is down can still go only by the text.
- Test: `tests/faults/fleet/follower_of_a_named_relay_leaves_its_ship.py`.
