# A rescued primary fed nobody

- Found by: the tester of the fixes to tokens and slices. It came from an earlier fix.
- Showed: Its four steps end with `restore` and a start, and no `token confirm`. Followed as written, the whole fleet is cut off. `restore` and status do say why. The e2e test of that procedure has no follower. The script reads the steps from the manual.
- Cause: node/succession.cpp now holds after every restore, and this section was not given the step.
- Fix: The procedure ends with `token confirm`.
- Test: `tests/faults/grants/rescued_primary_feeds_nobody.py`.
