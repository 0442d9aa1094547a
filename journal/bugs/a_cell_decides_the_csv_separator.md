# A cell decided the CSV separator

- Found by: a check of import, export and diff.
- Showed: a sound sheet with semicolons was refused for a remark in row 501.
- Cause: any row of the first 64 KiB could pass for the header.
- Fix: only the first row that is not blank or Excel's hint is tried.
- Test: `tests/faults/bulk/a_cell_decides_the_csv_separator.py`.
