# A base64 cell of a CSV export could be a formula

- **Found by:** work on import and export, in reading.
- **How it showed:** bytes that begin with 0xF8 to 0xFB gave a cell such as `+AAB`. A spreadsheet computes it, and saves the result.
- **Cause:** base64 was taken to be safe, but `+` is one of its digits.
- **Fix:** such a cell gets an apostrophe in front, which import drops. The URL alphabet has `-` in that place, which is no better, and some spreadsheets skip a space.
- **Test:** `test_no_base64_cell_of_a_csv_export_is_a_formula` in `tests/e2e/test_data.py`.
