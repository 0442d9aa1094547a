# Another history's hold bound a confirmed primary

- Found by: the developer of the fixes to jumps. It showed once every promotion held the tokens.
- Showed: a primary that had skipped past a rival's jump stopped feeding its followers.
- Cause: any skipped version counted as the mark of this history's own restore.
- Fix: only the first version of a skip does.
- Test: `tests/faults/history/unheard_higher_jump_gives_way_to_commits.py`.
