# A clone of the promoted standby never counts

- Found by: a review of 0.3.0.
- Showed: commits waited for ever beside a follower that was in step.
- Cause: the list refused the heir's former id.
- Fix: that id is listed again, and only members confirm. See ../forbid-and-never-permit.md.
- Test: `tests/faults/promotion/clone_of_the_promoted_standby_never_counts.py`.
