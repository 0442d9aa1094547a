# Spilled pages were counted nowhere

- Found by: the third tester of promotion.
- Showed: 100 MB in files without a name, beside `--spool-mb 16`, and in no figure of status. No release had it.
- Cause: the files heeded only the free disk and the size of the tree.
- Fix: they are an old version's pages, so they count in `held_disk_bytes`, and a file is made only if `--pin-mb` has room for it then.
  Counting them toward `--spool-mb` was not built: a small spool is just what makes transfers hold versions, and commits would be held up again.
  Ending a transfer when its file and the held segments together passed `--pin-mb` was tried: a simulated follower then never caught up.
- Test: `tests/fleet/spool_test.cpp`. `tests/faults/fleet/spills_exceed_the_spool_budget.py` counts them as spools, and is expected to fail.
