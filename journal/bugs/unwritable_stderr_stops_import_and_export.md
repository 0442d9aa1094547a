# An unwritable stderr stopped an import, and failed a finished export

- Found by: a reading of the code (N15).
- Showed: exit 1 with stderr on `/dev/full`.
- Cause: printing a notice or progress threw.
- Fix: such lines are written without a check.
- Test: `test_a_full_stderr_stops_neither_import_nor_export` in `tests/e2e/test_data.py`.
