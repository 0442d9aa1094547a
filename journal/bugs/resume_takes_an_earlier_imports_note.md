# A resume took an earlier import's note

- Found by: a check of the operator's tools.
- Showed: after a run that could not connect, `--resume` sent nothing and exited 0.
- Cause: a note is named by the database, so such a run could not replace that of a finished import.
- Fix: an import from the top first leaves word of itself under its input's name. A resume that finds such word, newer
  than the note, starts over, or refuses if it may be another import's. A pipe is read to its first record before the
  node is called, so that the word names it.
- Test: `tests/faults/bulk/resume_takes_an_earlier_imports_note.py`.
