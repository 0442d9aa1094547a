# A planned handover lost what a slow standby lacked

- Found by: a check of the operator's tools.
- Showed: exit 0, and about 210 of 300 commits were abandoned. 0.2.0 did the same.
- Cause: the verdict did not compare the version at which the list was closed with the one that is kept.
- Fix: it does, and refuses.
- Test: `tests/faults/pair/handover_loses_what_the_standby_was_told_of.py`.
