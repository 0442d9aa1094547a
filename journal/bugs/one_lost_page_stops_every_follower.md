# One lost page stops every whole follower

- **Found by:** the tester of known bugs.
- **Showed:** One value rotted on a single primary before any follower had it. Whole followers got no later commit until `give-up`.
- **Cause:** A body [cannot have a hole](../pages-that-no-follower-has.md).
- **Fix:** None tried for 0.5.0, since it needs a new signed format. It is the known issue `lost-page`.
- **Test:** `tests/faults/recovery/one_lost_page_stops_every_follower.py`, an expected failure.
