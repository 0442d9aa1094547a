# An import noted nothing while its input paused

- Found by: a check of import, export and diff.
- Showed: `--resume` sent acknowledged records again, over a later commit.
- Cause: replies were read, and the note saved, only when the next commit was sent.
- Fix: a thread of the writer does both each second.
- Test: `tests/faults/bulk/import_notes_nothing_while_its_input_pauses.py`.
