# Joined CSV files stored their second header

- Found by: a check of import, export and diff.
- Showed: a record named `Container`, with exit 0.
- Cause: the check compared with the byte-order mark still on, and `key,value` files had none.
- Fix: one check for both kinds, which knows the mark and another order of columns.
- Test: `tests/faults/bulk/joined_csv_files_store_their_second_header.py`.
