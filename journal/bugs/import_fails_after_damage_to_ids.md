# The first import after damage to the commit IDs failed

- Found by: a check of the operator's tools, as a lead.
- Showed: exit 6 with `UNKNOWN`; the next one worked.
- Cause: the guard against late commits gave each a `SINCE`, and such a primary takes none until it has a newer version.
- Fix: an import first tries a commit whose conditions cannot hold. If that gets `UNKNOWN`, an empty commit makes the
  newer version.
- Test: `test_an_import_works_on_a_primary_that_has_lost_its_commit_ids` in `tests/e2e/test_data.py`.
