# `no-sort` in a config file did the opposite

- Found by: a check of import, export and diff.
- Showed: `true` sorted, and `false` did not.
- Cause: only CLI11's parser of words applies the `{false}` of a flag.
- Fix: the flag's own function inverts the value, wherever that comes from.
- Test: `tests/faults/bulk/config_file_inverts_no_sort.py`.
