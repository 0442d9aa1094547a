# An upgrade from 0.1.0 left absent followers out of the list

- Found by: a check of the operator's tools.
- Showed: exit 0, and 279 of 300 confirmed commits were abandoned. 0.2.0 did the same.
- Cause: the notes filled the list only if its file was damaged.
- Fix: they fill it whenever there is no list.
- Test: `tests/faults/pair/upgrade_forgets_what_an_absent_follower_confirmed.py`.
