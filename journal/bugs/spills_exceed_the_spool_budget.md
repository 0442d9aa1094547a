# Spilled pages passed `--spool-mb`

- Found by: a third check of promotion.
- Showed: 100 MB in files without a name, beside `--spool-mb 16`, and in no figure of status. No release had it.
- Cause: the files heeded only the free disk and the size of the tree.
- First fix: they counted as old versions' disk, and heeded `--pin-mb` when they were made. Then neither limit held, since segments that were held later came on top.
  Ending a transfer for that was tried: a simulated follower then never caught up.
- Fix: they are spools. A target is measured before it is spilled, and its file takes `--spool-mb` ahead of chunks. Bodies that run ahead leave up to half of it free
  for that, since a slow link can take hours to free room. A target that does not fit stays in memory. Without the option the rules are as before, but `--pin-mb` no longer stops a spill.
- I had expected a small `--spool-mb` to bring the [held-up commits](ships_that_hold_versions_hold_up_commits.md) back. That script sets 16, and its p99 was 0.41 s with 6 MiB left in memory, against 0.06 s with no limit on spills.
  With `--spool-mb 1`, where nothing fits, it was 0.45 s with 26 MiB in memory. These are single runs.
- Test: `tests/faults/fleet/spills_exceed_the_spool_budget.py`, which now sees 16 MB, and `tests/fleet/spool_test.cpp`.
