# A ship blamed its relay for a slow link

- Found by: `test_a_late_ship_keeps_its_link_to_a_relay_of_the_last_release`, once in a whole run, and then 6 times in 32.
- Showed: below a relay of 0.5.0, the cause of the ship's delay was `source` where it should be `link`.
- Cause: that relay sends a long step as one frame, and no pulse can pass it. The ship went on believing the last pulse, which had the relay catching up.
- Fix: a pulse that is older than the time over which a source is judged no longer counts against it. The test then passed 64 times in 64. When a ship moves is unchanged.
