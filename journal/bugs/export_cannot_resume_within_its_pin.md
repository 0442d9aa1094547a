# An export could not resume within its pin

- Found by: a check of import, export and diff.
- Showed: with `--pin 20s`, the version was gone after 17 s.
- Cause: the time counted from the last renewal.
- Fix: each renewal adds the interval between renewals.
- Test: `tests/faults/bulk/export_cannot_resume_within_its_pin.py`.
