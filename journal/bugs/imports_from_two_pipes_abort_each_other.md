# Imports from two pipes aborted each other

- Found by: a check of import, export and diff.
- Showed: a third of the imports that ran side by side failed on renaming their note.
- Cause: every import from standard input had the same note, with no lock.
- Fix: a pipe's note is named by its first record too, and is locked. Imports that still share a name number their
  notes.
- Test: `tests/faults/bulk/imports_from_two_pipes_abort_each_other.py`.
