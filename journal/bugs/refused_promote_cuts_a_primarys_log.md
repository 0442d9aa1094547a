# A refused `promote` had already cut the log

- Found by: a check of promotions and restores.
- Showed: exit 6, and 100 commits that only that log held were gone.
- Cause: the catch-up opened the directory as a follower before any check.
- Fix: the directory is only read until the verdict has passed, and is opened as a follower only if there is something to fetch.
- Test: `tests/faults/promotion/refused_promote_cuts_a_primarys_log.py`, `tests/faults/pair/refused_commands_cut_a_primarys_log.py`.
