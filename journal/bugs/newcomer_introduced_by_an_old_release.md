# A follower on 0.1.0 introduced a newcomer that no list had

- Found by: a check of promotions and restores.
- Showed: `promote` exited 0 without 200 commits that the newcomer had confirmed.
- Cause: a node of 0.1.0 keeps no list, but its answer passed as full word of it.
- Fix: where commits wait for followers, a listed follower without a list is a gap. A cut-off relay gives no list to a node that has none, since an old one would hide that. Not letting such a node introduce would have stopped commits in a mixed fleet.
- Test: `tests/faults/pair/newcomer_introduced_by_an_old_release.py`.
