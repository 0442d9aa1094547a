# A resumed import took a lost majority for a restore

- Found by: a check of import, export and diff.
- Showed: exit 2 and the advice to start over, with every record there.
- Cause: every error of `WAITVERSION` counted as a lost version. A first fix still trusted its `TIMEOUT`, which a
  primary without a majority gives too.
- Fix: only a lower `VERSION` or `ABANDONED` counts. An export's resume had the same mistake.
- Test: `tests/faults/bulk/import_resume_takes_a_lost_majority_for_a_restore.py`.
