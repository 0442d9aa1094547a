# CSV import dropped records of spaces

- Found by: a check of import, export and diff.
- Showed: the row `" "," "` was skipped, with exit 0.
- Cause: a row of blank cells passed for a blank line.
- Fix: with the header's width it is a record. With `--key-column` it can have no key, and is still skipped.
- Test: `tests/faults/bulk/csv_drops_blank_records.py`.
