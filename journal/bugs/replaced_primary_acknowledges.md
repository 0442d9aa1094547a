# A replaced primary acknowledged commits before its successor started

- Found by: a check of promotions and restores.
- Showed: 20 of 20 confirmed commits were abandoned.
- Cause: no running node knew of the jump.
- Fix: `promote` signs the jump and leaves it with every node that it reached. See ../proof-of-another-history.md.
- Test: `tests/faults/pair/replaced_primary_acknowledges.py`.
