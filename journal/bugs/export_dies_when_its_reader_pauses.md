# An export died when its reader paused

- Found by: a check of import, export and diff.
- Showed: after 40 s, exit 1 with a fifth of the records.
- Cause: the reply that it had asked for ahead lay unread, so the node closed the connection.
- Fix: a read of a pinned version is safe to repeat, so it is sent again on a new connection. `diff` reads the same way.
- Test: `tests/faults/bulk/export_dies_when_its_reader_pauses.py`.
