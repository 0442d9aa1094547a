# A moved primary loses its excuse for a ship at sea

- Found by: a review of 0.3.0.
- Showed: `restore` needed `--force` after one fenced start.
- Cause: that start reopened the list, whose closing excused the ship.
- Fix: silence needs no excuse, since a restore without `--force` abandons nothing. See ../forbid-and-never-permit.md.
- Test: `tests/faults/promotion/moved_primary_loses_its_excuse_for_a_ship_at_sea.py`.
