# An export of a 0.1.0 node failed

- Found by: a check of import, export and diff.
- Showed: `tidemark: stod`.
- Cause: the estimate of progress needed fields that 0.1.0 lacks.
- Fix: without them there is no estimate.
- Test: `tests/faults/bulk/export_from_the_previous_release_fails.py`.
- **Since then:** the branch for 0.1.0 and 0.2.0 is gone, and the script tries 0.3.0.
