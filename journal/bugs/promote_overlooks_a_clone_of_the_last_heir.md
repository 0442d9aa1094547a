# `promote` overlooks a clone of the last heir

- Found by: a review of 0.3.0.
- Showed: exit 0, and a commit that a running depot held was abandoned.
- Cause: the list refused the heir's former id, and `promote` took the list for complete.
- Fix: that id is listed again, and `promote` claims nothing of the list. See ../forbid-and-never-permit.md.
- Test: `tests/faults/promotion/promote_overlooks_a_clone_of_the_last_heir.py`.
