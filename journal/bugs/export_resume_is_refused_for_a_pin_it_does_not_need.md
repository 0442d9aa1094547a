# An export's resume was refused for a pin that it did not need

- Found by: a check of import, export and diff.
- Showed: `NOSPACE`, while the node still kept its version.
- Cause: it pinned the current version before it read its note.
- Fix: it renews the old pin, and takes a new one only if the node is still at that version.
- Test: `tests/faults/bulk/export_resume_is_refused_for_a_pin_it_does_not_need.py`.
