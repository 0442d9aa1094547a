# An import never finished if sorting outlasted the idle limit

- Found by: a check of import, export and diff.
- Showed: each try read everything, and then found its connection closed.
- Cause: one connection had to last from start to end.
- Fix: with no commit outstanding, the writer first asks for its last version, on a new connection if the old one is
  closed. A keep-alive would not have outlasted a suspended process.
- Test: `tests/faults/bulk/import_never_finishes_if_sorting_outlasts_the_idle_limit.py`.
