# A cut-off primary acknowledges doomed commits (a limit)

- Found by: the manual, which admitted it.
- Showed: it answers a commit with a version that the new history has abandoned.
- Cause: it hears only silence, as when every follower is at sea.
- Fix: none without a pair or a group, since P7 says that it goes on; see ../proof-of-another-history.md.
- Test: `tests/faults/promotion/cut_off_primary_acknowledges.py`, `tests/faults/pair/old_followers_are_never_told.py`.
