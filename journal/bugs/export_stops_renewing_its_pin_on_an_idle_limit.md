# An export stopped renewing its pin

- Found by: a check of import, export and diff.
- Showed: `EXPIRED` in mid-export on a node with a short idle limit.
- Cause: the renewing connection was closed, and its first error ended the renewals.
- Fix: it connects again, and goes on after any error.
- Test: `tests/faults/bulk/export_stops_renewing_its_pin_on_an_idle_limit.py`.
