# A second `promote` overlooked a ship that had been told

- Found by: a check of the changes to promotions.
- Showed: exit 6, and then exit 0 with the commits abandoned.
- Cause: one field of the witness served for the jump heard of and for the data given up, so the jump hid the data.
- Fix: they are two fields.
- Test: `tests/faults/pair/takeover_races_the_old_primary.py`.
