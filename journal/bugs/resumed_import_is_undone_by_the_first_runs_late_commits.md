# A resumed import was undone by the first run's late commits

- Found by: a check of import, export and diff.
- Showed: after a cut link, the kernel delivered the first run's commits once `--resume` had ended, and up to 2,622
  corrected keys went back.
- Cause: nothing tied a commit to its run.
- Fix: each commit has an ID that the note reserves before it is sent, and the next import uses those IDs up first. See
  [import-guard.md](../import-guard.md).
- Test: `tests/faults/bulk/resumed_import_is_undone_by_the_first_runs_late_commits.py`.
